# stops-9: a failover adopted the clock of a node that had resumed late

Ids: stops-9. Tier 1. Status: fixed

**Found by** an independent model that tested stops.

**Symptom.** One of two nodes was suspended for 1.5 s across a resume, and the coordinator crashed before it was back. A message then arrived 1,532 ms before it was sent, and the next stop set back the clock of the healthy node.

**Cause.** A regression of the fix of core-56. The node started its clock from the stale reading of the resume, and no coordinator corrected it. The lower median of two clocks was that one.

**Fix.** The median is raised to a lower bound from the nodes that know the latest epoch (`computeClockLowerBound`). Since the fix of stops-10, such a node has dropped any lead of 250 ms or more. The upper median was rejected: it adopts the clock of a node that has missed both a stop and its resume.

**Test.** The cases "a node resumed late" of `TestSuccessorIgnoresTheClocksOfLateNodes` in `internal/stop/epoch`.

**Cost.** None.
