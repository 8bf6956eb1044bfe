# renewal-just-after-connecting-ends-session: a renewal and revocation within a second end a debug session

Ids: renewal-just-after-connecting-ends-session. Tier 3. Status: fixed

**Found by** the tester of c0d45b27.

**Symptom.** A script renews a user's file and revokes the old serial number within 1 s of her debugger's connection. The debugger gives up, and its launched build is cancelled.

**Cause.** The file was read at most once a second, and a handshake did not wait for another's read. So the reconnection had the old certificate, and the debugger takes that refusal as final.

**Fix.** A client reads its file for each handshake. A daemon keeps the interval, so that a hung disk blocks only one handshake, and tries again after a refusal.

**Test.** `TestHandshakeRightAfterARenewalHasTheNewCertificate` (internal/net/identity).

**Cost.** One read of the configuration file for each connection of a client.
