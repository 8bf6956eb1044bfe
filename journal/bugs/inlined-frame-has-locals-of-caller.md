# inlined-frame-has-locals-of-caller: an inlined frame has its caller's variables

Ids: inlined-frame-has-locals-of-caller, inlined-namesake-has-locals-of-caller, inlined-closure-has-no-locals. Tier 1. Status: partly fixed (no wrong value, but no variables either)

**Found by** a tester of e8326789.

**Symptom.** At a function breakpoint in an inlined call, the frame `cap_size` had the `Locals` of `main`.

**Cause.** The site is the call's `DW_AT_entry_pc`, which can precede its ranges, so GDB has only the caller there. A frame of another function was accepted if its line was equal.

**Fix.** The frames at the thread's address are counted from the outermost, so one that GDB lacks gives an explicit error. I first required equal names; a tester showed that `Inner::run` then still matched `Outer::run`, and that Rust's closures, which GDB spells differently, lost their variables. **Still open, as tier 3:** GDB stops a few instructions later, and has the variables. Moving the site there could miss calls or hit in each iteration of a loop, unless the code between is proved to be straight. Conditions and logpoints have the values.

**Test.** `TestFrameIsNeverTakenForAnotherAtItsAddress` in internal/debug/debugger.
