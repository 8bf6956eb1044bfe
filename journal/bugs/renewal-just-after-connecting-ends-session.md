# renewal-just-after-connecting-ends-session: a renewal and revocation within a second end a debug session

Ids: renewal-just-after-connecting-ends-session. Tier 3. Status: open (no attempt)

**Found by** the tester of c0d45b27.

**Symptom.** A script renews a user's file and revokes the old serial number within 1 s of her debugger's connection. The debugger gives up, and its launched build is cancelled.

**Cause.** The file is read at most once a second, so the reconnection has the old certificate, and the debugger takes that refusal as final.

**Test.** `TestHandshakeRightAfterARenewalHasTheNewCertificate` in internal/net/identity is expected to fail.
