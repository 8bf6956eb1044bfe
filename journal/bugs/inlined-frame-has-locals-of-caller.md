# inlined-frame-has-locals-of-caller: an inlined frame has its caller's variables

Ids: inlined-frame-has-locals-of-caller, inlined-namesake-has-locals-of-caller, inlined-closure-has-no-locals. Tier 1. Status: fixed (`Locals` is an explicit error where the site cannot move)

**Found by** a tester of e8326789.

**Symptom.** At a function breakpoint in an inlined call, the frame `cap_size` had the `Locals` of `main`.

**Cause.** The site is the call's `DW_AT_entry_pc`, which can precede its ranges, so GDB has only the caller there. A frame of another function was accepted if its line was equal.

**Fix.** The frames at the thread's address are counted from the outermost, so one that GDB lacks gives an explicit error. I first required equal names; a tester showed that `Inner::run` then still matched `Outer::run`, and that Rust's closures, which GDB spells differently, lost their variables.

That left such a hit without variables. Its site now moves to the call's first own instruction, where GDB stops too, if that has the same passes and values: both addresses are in one basic block, the function has no indirect jump, no other statement of the call lies between, and its variables have the same locations. Otherwise the error stays, and conditions and logpoints have the values.

**Test.** `TestFrameIsNeverTakenForAnotherAtItsAddress` in internal/debug/debugger, and `TestEntryOfAnInlinedCallHasItsLocals` in test/native.
