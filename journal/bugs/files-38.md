# files-38: a stalled mount below an excluded link blocked the build
Ids: files-38. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** Nothing was built while a FUSE mount below the target of an excluded, unused link did not respond.

**Cause.** The fix of [files-32](files-32.md) searched every excluded tree.

**Fix.** The search enters an excluded tree only if an `.allstopignore` is in or above its top directory. Skipping those trees too, or ending their search at a timeout or a mount point, was rejected without a trial: each would send files that b6c9d710 withheld.

**Test.** `TestStalledMountInAnExcludedTreeDoesNotBlockTheScan`, and the expected failure `TestStalledMountInAnExcludedTreeWithRulesDoesNotBlockTheScan`. Both need permission to mount FUSE (internal/client/userfiles).

**Cost.** files-32 is open again for the trees that are not entered.

**End.** Fixed by [the rules of exclusion](../exclusion.md); that entry names the test.
