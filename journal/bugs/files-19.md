# files-19: an unrelated file in the build directory makes a correct output wrong

Ids: files-19. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** After `touch out/build.log`, a `--remote` edge with `cat *.txt` ran again, and read the output of a later edge.

**Cause.** The attempted fix of [final-5](final-5.md) and [clients-8](clients-8.md) recorded listings in the build directory.

**Fix.** That attempt, which was never released, is reverted whole. The cost is that final-2, final-4, final-5 and parts of files-7 and clients-8 are open again.

**Test.** `TestUnrelatedFileDoesNotExposeLaterOutputsToAGlob` in `test/ninjaparity`.
