# final-6: a request just after the restart of all nodes is refused

Ids: final-6. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of final-1 and pool-10.

**Symptom.** After a restore of the controllers, a request still fails with "restart all nodes" until the restarted nodes have connected.

**Cause.** The fix of [pool-10](pool-10.md) made the refusal final, so clients do not retry it, and the refusals of the exited agents are still recorded.

**Fix.** The refusal is final only if a node is refused again while the request waits. A running node retries its session at least every 500 ms. Otherwise the client repeats the request. The allocation of a build id had the same mistake.

**Test.** `TestRestoredQuorumIsHealthyAndRefusesRequestsUntilNodesRestart` in `test/operations`.

**Cost.** A final refusal waits for a node's next attempt. While all nodes are stopped, a client gets the error after its 30 s of retries.
