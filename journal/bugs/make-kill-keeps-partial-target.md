# make-kill-keeps-partial-target: a killed build leaves a partial target
Ids: make-kill-keeps-partial-target. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** After `allstop kill`, or `SIGKILL` for the client, the next build takes a half-written target for up to date.

**Cause.** Make got `SIGKILL`, from the agent or through `PTRACE_O_EXITKILL`.

**Fix.** All processes get `SIGTERM`, parents first, and `SIGKILL` after 5 s. The supervisor does that if the client has died, also during a stop. See [Tokens, input and endings](../make-parity.md).

**Test.** `TestBuildAfterAnInterruptedOneEqualsThatOfMake` (test/makepool).

**Cost.** A recipe that ignores `SIGTERM` delays the end by 5 s. While a native breakpoint is set, the kernel still kills Make with a client that gets `SIGKILL`, as if Make itself had got it.
