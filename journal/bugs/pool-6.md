# pool-6: moving the controllers' data directories to another disk failed the queued builds
Ids: pool-6. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of the pool.

**Symptom.** After a stop, `cp -a` and a start, each queued build failed as "restored from a backup", although no state was lost.

**Cause.** The fix of [operator-44](operator-44.md) took every copy of `raft.db` for an old one.

**Fix.** That fix is undone. A copy only makes the pool skip build ids, which is safe for a current state too.

**Test.** `TestQueuedBuildSurvivesAMoveOfTheDataDirectories` (test/operations).

**Cost.** operator-44 needed another fix, with evidence from the nodes.
