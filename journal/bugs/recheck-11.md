# recheck-11: under -pg, the use of the third argument of main was missed

Ids: recheck-11. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of test suites. It is a case of [review-1](review-1.md).

**Symptom** A profiled test that found a withheld variable in that argument failed under `ctest`, and passed on a node.

**Cause** The analysis assumes that a library function overwrites RDX, but `mcount` and `__fentry__` preserve it.

**Fix** A program that imports one of them counts as one that lists its environment.

**Test** `TestProfiledProgramMayUseTheThirdArgumentOfMain` in `internal/build/remotesuite`.

**Cost** A profiled test runs on the client while a variable is withheld from nodes.
