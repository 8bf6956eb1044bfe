# test-subdirectory-leaks-program: `allstop test -C build/tests` sends a derived program
Ids: test-subdirectory-leaks-program. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** After plain Ninja, the program that links an excluded source reached a node.

**Cause.** Only the directory of `-C` was searched for a manifest and a record.

**Fix.** Every build directory above a file counts: see [one decision for each file](../exclusion-by-real-path.md).

**Test.** `TestNoFrontEndSendsWhatAnotherHasDerived` (test/exclusion).
