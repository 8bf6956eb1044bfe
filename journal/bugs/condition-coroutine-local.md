# condition-coroutine-local: a condition cannot read a local variable of GCC's coroutine

Ids: condition-coroutine-local. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** Every pass stopped with "no variable value is visible here".

**Cause.** Sibling blocks of a coroutine overlap, and the last was taken.

**Fix.** Of the blocks of one function, the smallest is taken.

**Test.** `TestLogpointHasTheValueOfTheProgram/local_of_a_coroutine` in internal/exec/breakpoints.
