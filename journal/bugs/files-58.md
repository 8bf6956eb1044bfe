# files-58: a copy of an excluded file loses its taint outside the project
Ids: files-58. Tier 1. Status: fixed

**Found by** the model that wrote [the rules of exclusion](../exclusion.md), and reproduced with CMake projects by an independent one.

**Symptom.** One script copies an excluded file to a directory that no command line names. A later one, without a declared input from the first, copies it back into the project. That copy is sent.

**Cause.** Writes are found by a walk of the project and the named paths, so the first copy gets no watch. A fix needs the paths that a local command writes.

**Test.** The expected failure "path outside the project" of `TestUndeclaredCopyOfAnExcludedFileStaysOnTheClient` (test/exclusion).

**Closed.** Fixed: see [unobserved copies](../unobserved-copies.md).
