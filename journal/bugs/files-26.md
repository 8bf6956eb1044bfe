# files-26: the migration accepted a partial output in the build directory

Ids: files-26. Tier 1. Status: equal to Ninja

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** Ninja built a table and a dependent edge of 4 s. After a clean, d0559017 was killed while it wrote the table, within 4 s of the end of that edge. The upgraded build succeeded with the partial table.

**Cause.** The fix of [files-17](files-17.md), which was never released, took any write within one duration after the logged time of a dependent edge for that of the edge.

**Failed attempts.** The first did not count such a write if the `.ninja_lock` of a killed build was created between both times, or if the first output of the dependent edge was missing although a log of version 5 had a time for it. That destroyed an edit after a patch step with `restat` ([final-8](final-8.md)). With an exception for `restat`, it still did so after a step that writes only its second output ([final-18](final-18.md)). Both were reverted before a release, since a partial output can be rebuilt and an edit cannot.

**Test.** `TestMigrationRepairsAPartialOutputWrittenSoonAfterADependentEdge` in `test/ninjaparity`, which is expected to fail.

**End of files-26.** Equal to Ninja, by [the rules for rebuilds](../rebuild-rules.md): `TestMigrationTreatsThePartialOutputOfAScriptAsNinjaDoes`.

**End.** Equal to Ninja: see [rebuild-rules](../rebuild-rules.md), which names the present test.
