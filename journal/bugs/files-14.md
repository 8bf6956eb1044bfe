# files-14: a repeated creator fails, and so does every later build

Ids: files-14. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** After the user removed a file that `mkdir data && tar x` had created, that command ran again and failed. So did all later builds, also those of Ninja.

**Cause.** The attempted fix of [final-5](final-5.md) assumed that a local command can run twice, and without its own temporary inputs.

**Fix.** That attempt, which was never released, is reverted whole. The cost is that final-2, final-4, final-5 and parts of files-7 and clients-8 are open again.

**Test.** The case `notIdempotent` of `TestRemovalOfAnUndeclaredFileDoesNotRunItsCreator` in `test/ninjaparity`.
