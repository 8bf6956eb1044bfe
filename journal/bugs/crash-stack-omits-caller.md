# crash-stack-omits-caller: a call of data hides its caller

Ids: crash-stack-omits-caller. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** After a call through a pointer to data, the stack lacked the function that had made the call.

**Cause.** Only an unreadable address counted as the entry of a function. Data is readable, so the caller's frame pointer was followed.

**Fix.** An address in memory that cannot be executed counts as well. Core files of the kernel now give their permissions too.

**Test.** `TestCallOfDataHasItsCaller` in internal/exec/backtrace.
