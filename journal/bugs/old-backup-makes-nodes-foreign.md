# old-backup-makes-nodes-foreign: nodes were told to discard their directories after a restore

Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** After the restore of a backup from d0559017, nodes took their own directories for another pool's. Following the advice lost synced artifacts.

**Cause.** That backup has no pool id, so the restored pool gets a new one, and the nodes had stored the previous one.

**Fix.** If a pool's id stems from a restore, a node's other id proves nothing. The node joins if it has a trace of the pool, and otherwise asks for `allstop node adopt`. `pool.json` need no longer be deleted.

**Test.** The three cases `backup without an id` of `TestAdmitNode` (internal/base/poolhistory).

**Cost.** None measured.
