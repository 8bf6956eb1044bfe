# bmi-instruction-breakpoint: a breakpoint on a BMI instruction is refused
Ids: bmi-instruction-breakpoint. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** With `-mbmi2`, a line that begins with `shlx` cannot have a breakpoint.

**Cause.** Package x86asm lacks those instructions.

**Fix.** As for [vzeroupper](breakpoint-at-vzeroupper.md).

**Test.** `TestBreakpointPassesInstructionsWithAVectorPrefix` (internal/exec/breakpoints).
