# final-18: the migration destroyed an edit after a patch step with two outputs

Ids: final-18. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** A patch step without `restat` wrote only its second output. The first build after the upgrade from d0559017 unpacked again, over an edit of the user.

**Cause.** The fix of [files-26](files-26.md), which was never released, took a missing first output for a removal. A log of version 5 has the newest time of any output. The first fix of [final-8](final-8.md) covered only `restat`.

**Fix.** The fix of files-26 was reverted.

**Test.** `TestMigrationKeepsAnEditAfterAPatchThatWritesOnlyItsSecondOutput` in `test/ninjaparity`.

**Cost.** files-26 is open again.
