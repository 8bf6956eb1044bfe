# clients-37: a test on a node neither saw nor wrote the user's TMPDIR

Ids: clients-37. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** A report that a test left in `TMPDIR` was dropped, so `CTEST_CUSTOM_POST_TEST` found none and the suite passed. A test did not see the file that `CTEST_CUSTOM_PRE_TEST` or the user had put there.

**Cause** A test's `TMPDIR` is private to its node, and the client considered only other tests as readers and writers of it.

**Fix** The node reports the names that the test has used in `TMPDIR`, and the test runs on the client if one exists there. It also does if it lists `TMPDIR`, or leaves a file or a process without failing. That covers hooks and any other command around the suite. A failed run is not repeated, since a second one could hide the failure, nor is one that has sent requests.

The node therefore sends what a failed test has left, and the client copies it to a new directory in the user's `TMPDIR`, whose path it prints. A hook that expects the original path does not find them. The first attempt, 89077605, used the original paths, and failed later tests ([recheck-12](recheck-12.md), [recheck-14](recheck-14.md)). A notice names what it could not copy, also beyond 256 MiB.

The files of a test that has used a node's network are not copied. At their original paths, its next run would find them, could not be repeated, and so would fail ([recheck-7](recheck-7.md)).

**Test** `TestTestsShareTheTemporaryDirectoryOfTheUser`, `TestTemporaryFileOfAFailedTestReachesTheClient`, and the expected failure `TestTemporaryFileOfALabelledTestWithASocketReachesTheClient`, in `test/suites`.

**Cost** A passing test that leaves a temporary file or a process runs a second time, on the client. The temporary files of a failed test are downloaded. `FileReport` has new fields.

**End** Fixed: see [tests on nodes](../tests-on-nodes.md).
