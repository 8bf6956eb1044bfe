# breakpoint-hangs-stripped-asan-program: a stripped program with a static AddressSanitizer hangs
Ids: breakpoint-hangs-stripped-asan-program. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** With any native breakpoint, the program hangs in its leak check.

**Cause.** Only the symbols of LeakSanitizer made the follower look for `clone` with `CLONE_UNTRACED`, whose child then ran among the traps.

**Fix.** Each instruction that may call `clone` or `clone3` has a trap, including those of the C library, which lie just outside their call frame information. That covers any program with that flag.

**Test.** `TestBreakpointLeavesAStrippedLeakCheckUnchanged`, and the cases `create_untraced_child` and `clone_untraced_child` of `TestTrapsLeaveUnusualProgramsUnchanged` (internal/exec/breakpoints).

**Cost.** Two more stops for each fork or new thread, while the build has a native breakpoint.
