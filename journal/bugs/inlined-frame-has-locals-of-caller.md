# inlined-frame-has-locals-of-caller: an inlined frame has its caller's variables

Ids: inlined-frame-has-locals-of-caller. Tier 1. Status: partly fixed (no wrong value, but no variables either)

**Found by** a tester of e8326789.

**Symptom.** At a function breakpoint in an inlined call, the frame `cap_size` had the `Locals` of `main`.

**Cause.** The site is the call's `DW_AT_entry_pc`, which can precede its ranges, so GDB has only the caller there. A frame of another function was accepted if its line was equal.

**Fix.** An inlined frame must match by name, so the request now fails with an explicit error. **Still open, as tier 3:** GDB stops a few instructions later, and has the variables. Moving the site there could miss calls or hit in each iteration of a loop, unless the code between is proved to be straight. Conditions and logpoints have the values.

**Test.** `TestFrameIsNeverTakenForAnotherFunctionOfItsLine` in internal/debug/debugger.
