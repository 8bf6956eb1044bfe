# recheck-25: a full disk hides the failing run of a test that has used the network

Ids: recheck-25. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of test suites. Release d0559017 has it too.

**Symptom** A test fails for its server's first answer while its node's disk is full, and a second node has the label. The server gets two requests, and the test is reported as passed, not as flaky.

**Cause** By reading: `waitForEviction` withholds a failed result until the thread has moved, which repeats the command as in [recheck-20](recheck-20.md).

**Fix** None was attempted. The first result would have to move with the thread.

**Test** The expected failure `TestFullDiskDoesNotHideTheFailureOfANetworkTest` in `test/operations`.

**Cost** None.

**End** Fixed: see [tests on nodes](../tests-on-nodes.md).
