# recheck-18: a briefly full disk repeated a passed test that had used the network

Ids: recheck-18. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of test suites. It is a regression of 9f3278db.

**Symptom** The disk was full for 0.3 s while a test under `--label` slept after its only request. The server got three requests, and the test failed.

**Cause** The node repeated a command after a disk shortage without checking whether it was a test that had used the network. It also did so for one that only printed the text of ENOSPC.

**Fix** The node never repeats such a test for a disk shortage. If the disk has room at its end, it keeps its exit code, as under `ctest`.

**Test** `TestFullDiskDoesNotRepeatATestThatUsedTheNetwork` in `test/operations`.

**Cost** A write error that such a test hides is not noticed if the shortage ends before the test does ([operator-52](operator-52.md)). Tests are not cached.
