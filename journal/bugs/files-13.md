# files-13: removing an unpacked file repeats the download, which destroys the user's edits

Ids: files-13. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** On a pool, after the user removed a directory that CMake's ExternalProject had unpacked, the next build repeated the download. That deleted edited and new files, and the build succeeded.

**Cause.** The attempted fix of [final-5](final-5.md) ran the creator of a removed path again. Local commands are not observed, so what such a run destroys is unknown.

**Fix.** That attempt, which was never released, is reverted whole. The cost is that final-2, final-4, final-5 and parts of files-7 and clients-8 are open again.

**Test.** The case `destructive` of `TestRemovalOfAnUndeclaredFileDoesNotRunItsCreator` in `test/ninjaparity`.
