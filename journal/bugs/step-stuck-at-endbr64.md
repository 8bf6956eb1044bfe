# step-stuck-at-endbr64: Step Into is stuck under -fcf-protection
Ids: step-stuck-at-endbr64. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** Each Step Into ends at the first instruction of the callee, with "cannot stop at address".

**Cause.** The stepper called x86asm directly, which reads `endbr64` as a repeat prefix of one byte.

**Fix.** All callers share [one decoder](../instruction-lengths.md).

**Test.** `TestStopsAndStepsEqualThoseOfGDB` with `-fcf-protection` (internal/exec/breakpoints).
