# recheck-3: one restarted node made restored controllers serve their old state
Ids: recheck-3. Tier 3. Status: fixed

**Found by** an independent model that tested the fix for [operator-21](operator-21.md).

**Symptom.** Four running nodes refused restored controllers, and a fifth had restarted. After 15 s the controllers were healthy, and reported a later build as expired.

**Cause.** The timeout for absent nodes, after which one node suffices, also applied to nodes that refuse.

**Fix.** After that timeout, more nodes must have accepted the state than have refused it.

**Test.** `TestOneRestartedNodeDoesNotConfirmRestoredControllers` (test/operations).

**Cost.** A node that has refused counts until it restarts, or has been silent for 15 s ([pool-7](pool-7.md)).
