# recheck-18: a briefly full disk repeated a passed test that had used the network

Ids: recheck-18. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of test suites. It is a regression of 9f3278db.

**Symptom** The disk was full for 0.3 s while a test under `--label` slept after its only request. The server got three requests, and the test failed.

**Cause** The node repeated a command after a disk shortage without checking whether it was a test that had used the network. It also did so for one that only printed the text of ENOSPC.

**Fix** A shortage that has ended no longer repeats such a test by itself. The first attempt, 669aa099, also dropped the repetition of one that reports ENOSPC, which caused [recheck-23](recheck-23.md) and [recheck-26](recheck-26.md). That part was undone. A move of the thread repeats the test too ([recheck-20](recheck-20.md)).

**Test** `TestFullDiskDoesNotRepeatATestThatUsedTheNetwork`, and the expected failure `TestPassedNetworkTestThatOnlyPrintsNoSpaceRunsOnce`, in `test/operations`. Since 54ad6944 the first no longer prints the text of ENOSPC, which made it weaker: that case is the second.

**Cost** A write error that such a test hides is not noticed if the shortage ends before the test does ([operator-52](operator-52.md)). Tests are not cached.

**End** Fixed: see [tests on nodes](../tests-on-nodes.md).
