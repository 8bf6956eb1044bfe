# confirmed-breakpoint-is-passed: a running process passed a confirmed native breakpoint

Ids: confirmed-breakpoint-is-passed. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** Up to 10 of 40 breakpoints were passed just after the answer to `setBreakpoints`, without a notice.

**Cause.** A node confirmed the breakpoints as soon as it had notified its commands, and the coordinator did not wait for the client agent at all.

**Fix.** A node or client agent confirms once each running command is frozen, and so gets the breakpoints before it runs again. The coordinator also waits for the client if a breakpoint is native.

**Test.** `TestBreakpointsAreConfirmedOnlyOnceTheCommandsHaveThem`.

**Cost.** The answer waits for one freeze of the running commands, within the same 250 ms.
