# breakpoint-at-vzeroupper: a breakpoint on vzeroupper crashes the program
Ids: breakpoint-at-vzeroupper. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** After a breakpoint on a line that begins with `vzeroupper`, the process runs invalid code.

**Cause.** Package x86asm gives that instruction an operand, so its copy included a part of the next one.

**Fix.** The length and the position of the ModRM byte come from a table of opcodes: see [instruction-lengths](../instruction-lengths.md).

**Test.** `TestBreakpointPassesInstructionsWithAVectorPrefix` and the two `TestDecoderAgreesWithObjdump` tests (internal/exec/breakpoints).
