# final-8: the migration repeated an unpack step, and destroyed an edit

Ids: final-8. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** A patch step with `restat` and no output file had changed an unpacked file. With a log of version 5, the first build after the upgrade from d0559017 unpacked again, over an edit of the user.

**Cause.** The fix of [files-26](files-26.md), which was never released, took a logged time with a missing output for a removal. With `restat`, that version logs the time of the newest input.

**Fix.** The fix of files-26 was reverted.

**Failed attempt.** An exception for edges with `restat` left [final-18](final-18.md).

**Test.** `TestMigrationKeepsAnEditAfterARestatPatchWithoutAnOutputFile` in `test/ninjaparity`.

**Cost.** files-26 is open again.
