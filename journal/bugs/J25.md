# J25: code without call frame information changes the mask of SIGTRAP unseen
Ids: J25. Tier 1. Status: partly fixed (not for code without symbols)

**Found by** a review of the journal, by reading. The test reproduced it.

**Symptom.** A function without that information blocks `SIGTRAP`, and the next trap unblocks it.

**Cause.** Only call frame information told the locator where instructions begin.

**Fix.** A symbol with a size does too. Code with neither, such as that of a JIT compiler, is still not searched: a trap in the middle of an instruction would be worse.

**Options for the rest.** Only the first was built:

| Option | Why not |
|---|---|
| Stop at every system call of every process | It passes the test. But 40,000 calls of `dd` under an unrelated breakpoint took 5.9, 4.7 and 5.2 s instead of 0.17, 0.17 and 0.14, alternating on a busy host, so ordinary tests would time out. |
| Infer the mask after the trap | With the default action, the kernel leaves the same state for both |
| Stop at every system call of a process with anonymous code | Two stops for each call of every JVM or Node.js process of the build, which can time out good tests, and a further hook at each `mmap` of all processes. Those runtimes change masks through the C library, which is covered. |
| Syscall user dispatch for that code | It raises a forced `SIGSYS`, which has the same defect |

**Test.** `TestTrapsLeaveUnusualProgramsUnchanged/block_without_frames`, and the expected failure `TestTrapKeepsAMaskThatGeneratedCodeHasSet` (internal/exec/breakpoints).
