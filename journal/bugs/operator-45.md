# operator-45: removing the leader of two controllers could end the quorum
Ids: operator-45. Tier 1. Status: fixed

**Found by** an independent model that tested the operator's tools. It is a regression of the fix of [operator-21](operator-21.md), which was never released.

**Symptom.** After about one in ten such removals, the remaining controller waited for a majority for ever, also after a restart.

**Cause.** The leader's status with the new configuration overtook its last Raft message, which has the commit index, and the follower then dropped that message as a non-member's.
It never applied the removal, and so needed the vote of a member that no longer voted. The loss of that message, or a crash before the commit index was written, had the same effect.

**Fix.** A configuration names the term of its entry. A member whose log has that entry takes a peer's applied configuration as proof that it is committed.
A removal returns only once a majority of the remaining voters has the new configuration on disk, so the removed controller can then be discarded.

**Test.** `TestFollowerLearnsOfTheLeadersRemovalFromItsStatus` (internal/control/consensus).

**Cost.** A removal waits for one more disk write and status.
