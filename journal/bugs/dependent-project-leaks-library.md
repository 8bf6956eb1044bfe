# dependent-project-leaks-library: a second project sends a derived library
Ids: dependent-project-leaks-library. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** A project without rules sent a library that another build had recorded as derived.

**Cause.** A build read only its own record, and those of the rules that it had reached.

**Fix.** It reads the record and the source directory of each build directory that it reaches: see [one decision for each file](../exclusion-by-real-path.md).

**Test.** `TestNoFrontEndSendsWhatAnotherHasDerived` (test/exclusion).
