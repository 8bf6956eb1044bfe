# pool-3: after a restart of the pool, builds were placed on nodes that had not started
Ids: pool-3. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of the pool's identity.

**Symptom.** A build that was submitted while the nodes were starting failed with "cannot recover the threads".

**Cause.** A new controller counts each registered node as alive for 2 s, with its old incarnation. The fix for [operator-5](operator-5.md) made the nodes that had connected unstable, so the others were preferred.

**Fix.** A node that has not connected since the controller's start gets no new shard or backup, and its first session does not count as a restart.

**Test.** `TestShardAvoidsNodesThatHaveNotConnected` (coordinator).

**Cost.** None measured.
