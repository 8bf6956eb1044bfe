# values-1: the inode number of a test's output changes before the next test
Ids: values-1. Tier 1. Status: fixed

**Found by** an independent model that reviewed [the claim that this is impossible](../values-of-the-client.md#review-by-an-independent-model).

**Symptom.** One test records `stat -c %i` of a file that it has written, and a later one requires that number to differ. It fails under `ctest`, and passes under `allstop test`.

**Cause.** The writer sees a number that its node has chosen. The client installs the output as another inode.

**Fix.** Outputs [keep their inodes](../values-of-the-client.md#the-inodes-of-outputs).

**Test.** `TestOutputKeepsItsInodeNumberBetweenTests` (test/suites).
