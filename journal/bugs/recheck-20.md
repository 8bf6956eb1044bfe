# recheck-20: a move of its thread repeats a test that has used the network

Ids: recheck-20. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of test suites. Release d0559017 has it too.

**Symptom** Two nodes have the label. After the test's only request, its node is drained, or its disk is full for 0.3 s. The server gets three requests, and the good test fails.

**Cause** By reading: the thread moves and starts its command again. The client never sees the first run.

**Fix** None was attempted. The use of the network would have to be recorded with the thread before the call proceeds.

**Test** The expected failure `TestDrainDoesNotRepeatATestThatUsedTheNetwork` in `test/operations`. It skips for any request count other than 1, so it does not bound the number of repetitions.

**Cost** None.

**End** Fixed: see [tests on nodes](../tests-on-nodes.md).
