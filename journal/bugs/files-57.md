# files-57: a build sends a copy of an excluded file that another build directory has tainted
Ids: files-57. Tier 1. Status: fixed

**Found by** the model that wrote [the rules of exclusion](../exclusion.md), and reproduced with CMake projects by an independent one.

**Symptom.** A local command of one build directory copies an excluded file into the sources. Builds there withhold the copy, but a build in a second directory sends it.

**Cause.** Each build directory has its own record of taint, and reads no other. A fix needs a record that all of them find, such as one for each user.

**Test.** The expected failure "other build directory" of `TestUndeclaredCopyOfAnExcludedFileStaysOnTheClient` (test/exclusion).

**Closed.** Fixed: see [unobserved copies](../unobserved-copies.md).
