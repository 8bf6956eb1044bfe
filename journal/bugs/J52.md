# J52: an entry value is unavailable below an indirect call

Ids: J52. Tier 3. Status: open (no attempt)

**Found by** the comparison with GDB in [optimized code](../optimized-code.md).

**Symptom.** A condition fails with "optimized out" where GDB has the value. A parameter exists only as its value at the function's entry, and the call was indirect, came from another module or was a tail call.

**Cause.** The locator compiles the arguments of the direct calls in the same module. For an indirect call it would have to compile those of every indirect call of every module, and evaluate the recorded target too.
The error is explicit.

**Test.** `TestEntryValueBelowAnIndirectCallIsAvailable` (internal/exec/breakpoints) is expected to fail.
