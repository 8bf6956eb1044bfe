# recheck-13: a CTest test found a zombie in its process group

Ids: recheck-13. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of test suites. It is a regression of 4171ef2a.

**Symptom** `! pgrep -g 0 -r Z` passed under `ctest` and failed with a pool.

**Cause** The leader of the group stayed a zombie for the whole test.

**Fix** 4171ef2a is reverted, so the leader is reaped as soon as the test has started.

**Test** `TestCTestTestHasNoZombieInItsProcessGroup` in `test/suites`.

**Cost** [recheck-5](recheck-5.md) was open again, until the client gave the group a live leader.
