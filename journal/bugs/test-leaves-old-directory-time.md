# test-leaves-old-directory-time: a directory lacks the time that a test has left

Ids: test-leaves-old-directory-time. Tier 1. Status: fixed

**Found by** a tester, during the fixes to e8326789.

**Symptom** A test removed a directory and created it again. On the client it kept its old time, and a dependent test failed. An append to a file advanced the time of its directory.

**Cause** Only net changes were installed, and a directory's time was a side effect of the client's renames.

**Fix** The node reports each directory whose time the test has changed, ranked among the times of its files. The client sets those, and restores the time of any other directory of the project into which it has renamed a file.

**Test** `TestDirectoriesGetTheTimesThatATestHasLeft`.

**Cost** Installations of tests run one at a time. If a local process adds an entry to such a directory during one, the directory's time does not show it.
