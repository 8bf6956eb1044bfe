# tolerance-ignores-stored-copies: `allstop nodes` lists a failure that the stored artifacts would not survive

Tier 1. Status: fixed

**Found by** a tester of 69b156c4.

**Symptom.** A pool in one zone got a node in each of two more. `nodes` said at once that it tolerated the loss of a zone, and 6 to 8 of 12 synced artifacts were lost with that zone 2 s later.
If the new nodes lacked room, it said so for good, and 4 of 6 were lost.

**Cause.** The tolerance followed from the nodes and controllers alone.

**Fix.** Each node reports in its heartbeat the failures for which its artifacts have their copies, and the tolerance is the minimum. A node lowers that with every smaller pool that it sees, with every node that dies or restarts, and to what an insufficient placement provides. It raises it only after a round of repair in which all copies were confirmed.
The first version lowered it only with the pool's size. A second tester then lost 3 to 5 of 8 artifacts after nodes were replaced by smaller ones, and 1 of 12 during the repair of an empty disk.

**Rejected.** Reporting no tolerance while any repair is pending: every node that joins, and every sync, would raise a false alarm. Asking the nodes for each `nodes`: that waits for a paused node, and gives no metric.

**Test.** `TestToleranceRisesOnlyWithTheCopiesOfStoredArtifacts` (test/recovery), `TestProtectionWaitsForRoomOutsideTheSpotNodes` and the three `TestProtectionFalls...` (internal/store/artifact).

**Cost.** Up to 9 bytes in each heartbeat. After a node has died or restarted, the pool reports no tolerance for nodes or zones until the repair is complete, which takes about a second in a small pool.

**Limit.** Outputs of running builds that have only two copies for lack of room keep the tolerance from rising, but do not lower it. A holder that is outside an artifact's new placement counts it as done once one member has taken over, which can be one round of repair before the last copy exists. A controller counts only the nodes that are connected to it.
