# final-8: the migration repeated an unpack step, and destroyed an edit

Ids: final-8. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** A patch step with `restat` and no output file had changed an unpacked file. With a log of version 5, the first build after the upgrade from d0559017 unpacked again, over an edit of the user.

**Cause.** The fix of [files-26](files-26.md), which was never released, took a logged time with a missing output for a removal. With `restat`, that version logs the time of the newest input.

**Fix.** `isAfterLoggedRun` draws no conclusion from the time of such an edge, nor from the missing output of one that ran on the pool.

**Test.** `TestMigrationKeepsAnEditAfterARestatPatchWithoutAnOutputFile` in `test/ninjaparity`.

**Cost.** files-26 is open again for those edges.
