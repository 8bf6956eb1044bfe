# final-21: a linker script that is saved during a changed link is no longer an input

Ids: final-21. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** A link had used the undeclared `memory.ld` on the pool. The file was saved during the first local run of a changed command. A later edit of it was not built, as under Ninja.

**Cause.** `listObservedPaths` gives a changed command that runs locally no paths. This is the open part of [clients-46](clients-46.md), and so needs no save during the run.

**Failed attempts.** Inheriting the files that the command names caused [final-13](final-13.md). Dropping those written during its first run could not tell a save from a write by the command, and left [final-20](final-20.md). Both were reverted before a release.

**Test.** `TestUndeclaredInputEditedDuringAChangedCommandStaysAnInput` in `test/ninjaparity`, which is expected to fail.

**End of final-21.** Fixed, by [the rules for rebuilds](../rebuild-rules.md): `TestUndeclaredInputEditedDuringAChangedCommandStaysAnInput`.

**End.** Fixed: see [rebuild-rules](../rebuild-rules.md), which names the present test.
