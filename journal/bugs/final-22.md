# final-22: the migration destroys an edit after a patch step without an output file

Ids: final-22. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** The first build after the upgrade from d0559017 unpacks again, over an edit of the user, if a patch step without an output file has changed an unpacked output. The step either has no `restat`, as a plain `add_custom_target` of CMake, or starts later than its own duration after its newest input.

**Cause.** `isChangedByLoggedEdge`, the fix of [files-17](files-17.md), assumes that the logged time lies in the run. A log of version 5 has 0 in the first case, and the time of the input in the second.

**Attempts.** None for this bug. Two changes of the same rule for [files-26](files-26.md) destroyed other edits ([final-8](final-8.md), [final-18](final-18.md)), and were reverted.

**Test.** `TestMigrationKeepsAnEditAfterAPatchWithoutAnOutputFile` in `test/ninjaparity`, which is expected to fail.

**End of final-22.** Fixed, by [the rules for rebuilds](../rebuild-rules.md): `TestMigrationKeepsAnEditAfterAPatchWithoutAnOutputFile`.

**End.** Fixed: see [rebuild-rules](../rebuild-rules.md), which names the present test.
