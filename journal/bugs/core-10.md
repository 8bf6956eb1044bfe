# core-10: a thread that failed at its return did not stop the build

Ids: core-10, debugger-21. Tier 2. Status: fixed

**Found by** independent models that tested the core and the debugger's clients.

**Symptom** A retried thread that returned before it had repeated a send failed without an `exception` stop.

**Cause** That error arises after the interpreter has ended, and only the interpreter raised the trap.

**Fix** `failAtReturn` raises it. The stop shows the entry function without variables, since that has returned.

**Test** `TestFailureAtReturnStopsBuild` in `test/dap`.

**Cost** None.
