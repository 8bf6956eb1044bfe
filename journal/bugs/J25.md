# J25: code without call frame information changes the mask of SIGTRAP unseen
Ids: J25. Tier 1. Status: partly fixed (not for code without symbols)

**Found by** a review of the journal, by reading. The test reproduced it.

**Symptom.** A function without that information blocks `SIGTRAP`, and the next trap unblocks it.

**Cause.** Only call frame information told the locator where instructions begin.

**Fix.** A symbol with a size does too. Code with neither, such as that of a JIT compiler, is still not searched: a trap in the middle of an instruction would be worse.

**Test.** `TestTrapsLeaveUnusualProgramsUnchanged/block_without_frames`, and the expected failure `TestTrapKeepsAMaskThatGeneratedCodeHasSet` (internal/exec/breakpoints).
