# recheck-16: the watchdog that outlived `run` kept the lock of its caller

Ids: recheck-16. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of test suites. It is a regression of 7b6f3661.

**Symptom** After `flock job.lock allstop run` had exited in an outage, the lock stayed held until the pool returned.

**Cause** The watchdog inherits the descriptors of the client, and stayed behind for up to an hour.

**Fix** 7b6f3661 is reverted, so the watchdog ends with a client that exits normally.

**Test** `TestClientThatExitsInAnOutageReleasesInheritedLocks` in `test/operations`.

**Cost** [operator-54](operator-54.md) is open again.
