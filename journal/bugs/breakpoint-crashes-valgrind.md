# breakpoint-crashes-valgrind: any breakpoint crashes Valgrind
Ids: breakpoint-crashes-valgrind. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** While a build has a native breakpoint, each command under Valgrind gets `SIGSEGV`.

**Cause.** Valgrind unmaps the vDSO, in whose padding displaced instructions run. The follower ignored its failed write, and jumped there.

**Fix.** Before a thread uses that padding, the follower compares the header of the vDSO with the one that it knows, since other memory can take the address. Without a vDSO it removes all traps, and says so. A failed write is reported, and releases the process. Such a process passes all breakpoints, as it does under GDB without a server in Valgrind.

**Test.** `TestBreakpointLeavesValgrindUnchanged` and `TestTrapsLeaveUnusualProgramsUnchanged/replace_vdso` (internal/exec/breakpoints).

**Cost.** One read of 64 bytes at each pass of a trap.
