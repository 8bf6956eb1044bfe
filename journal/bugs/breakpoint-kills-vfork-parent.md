# breakpoint-kills-vfork-parent: a new breakpoint kills a process that is in vfork
Ids: breakpoint-kills-vfork-parent. Tier 1. Status: fixed

**Found by** a tester of this round.

**Symptom.** A native breakpoint that is set during a build kills Make, or any other process that uses `vfork`, with `SIGTRAP`. The same cause gave breakpoint-kills-make.

**Cause.** A parent in a ptrace stop within `vfork` shares its memory, and so was taken for one in LeakSanitizer's check and left alone. Its next child was followed, and put traps into the shared memory.

**Fix.** A leak check must also share its descriptors. A process that shares the memory of an unfollowed parent gets no traps until it executes a program. A thread that exits during the attachment no longer excludes its process.

**Test.** `TestBreakpointThatIsSetDuringVforkHitsInTheParent` (internal/exec/breakpoints).
