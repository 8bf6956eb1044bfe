# breakpoint-misses-calls-through-thunk: a function breakpoint misses calls through a thunk
Ids: breakpoint-misses-calls-through-thunk. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** At `g++ -O2`, a breakpoint on a small virtual method misses each call through its second base class.

**Cause.** GCC copies the method into the thunk, which has no debug information.

**Fix.** A thunk gets a site unless it branches to the method. It has no variables, so a condition there is an error that stops the build. A line breakpoint still misses such a copy, as in GDB.

**Test.** `TestBreakpointHitsOnceInEachPass` (internal/exec/breakpoints).
