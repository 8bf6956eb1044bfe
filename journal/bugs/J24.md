# J24: a breakpoint by absolute path misses a split unit of Clang
Ids: J24. Tier 1. Status: fixed

**Found by** a review of the journal, by reading. The test reproduced it.

**Symptom.** With `-gsplit-dwarf`, and a source that shares no parent with the build directory, the breakpoint never hits.

**Cause.** Go joins even an absolute name to its directory. The name of the unit corrects that, but a skeleton has none.

**Fix.** The skeleton gets the name of its split unit, which is loaded if the unjoined name would match.

**Test.** `TestAbsolutePathMatchesInASplitUnitOfClang` (internal/exec/breakpoints).
