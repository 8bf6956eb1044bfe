# final-6: a request just after the restart of all nodes is refused

Ids: final-6. Tier 3. Status: open

**Found by** an independent model that tested the fixes of final-1 and pool-10.

**Symptom.** After a restore of the controllers, a request still fails with "restart all nodes" until the restarted nodes have connected.

**Cause.** The fix of [pool-10](pool-10.md) made the refusal final, so clients do not retry it, and the refusals of the exited agents are still recorded.

**Fix.** None attempted. The earlier fix stays, because without it the controllers were unhealthy and every client waited 30 s.

**Test.** `TestRestoredQuorumIsHealthyAndRefusesRequestsUntilNodesRestart` in `test/operations` allows the failure.
