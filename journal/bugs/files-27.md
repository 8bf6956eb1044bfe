# files-27: a header that is removed and restored during a build leaves a stale object

Ids: files-27. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** A new header on a wrapper's include path was absent while the compiler ran, and back before the command ended. The next build had no work.

**Cause.** The fix of [files-21](files-21.md), which was never released, took a file that existed before the plan and after the command for one that the compiler had seen.

**Fix.** That rule is removed. A file with a later change time counts as seen only if its directory has not changed since the command began.

**Test.** `TestHeaderRestoredDuringACompilationHidesAnother` in `test/ninjaparity`.

**Cost.** A part of files-21 is open again.
