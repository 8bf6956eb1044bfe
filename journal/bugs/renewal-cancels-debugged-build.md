# renewal-cancels-debugged-build: revoking a replaced certificate cancels a debugged build

Ids: renewal-cancels-debugged-build. Tier 2. Status: fixed

**Found by** a tester of 59494dbc.

**Symptom.** A user renewed her credentials, and the operator revoked the old serial number, as the manual says. In 12 of 18 trials her build, which was at a breakpoint, was cancelled.

**Cause.** A session keeps the serial number of its last attach, and the coordinator ended it within 250 ms of the revocation. That raced with the client's reconnection.

**Fix.** If the user still has access, the revocation closes only the stream. The session ends unless its client attaches with another certificate within 10 s. **Cost:** the breakpoints of a stolen certificate stay for that long, and a client that sleeps through those 10 s still loses its session.

**Test.** `TestSessionOutlivesItsCertificateOnlyIfItIsRenewed` in internal/control/debugserver.
