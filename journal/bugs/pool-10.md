# pool-10: a restored quorum of controllers stayed unhealthy, and clients waited 30 s for its refusal

Ids: pool-10. Tier 3. Status: fixed

**Found by** a rerun of the reproduction of a restore beside running nodes. It is a regression of the fix of [operator-21](operator-21.md), which was never released.

**Symptom.** While running nodes refused three restored controllers, `/healthz` of each answered 503, and clients tried all of them for 30 s.

**Cause.** The refusal was written for a sole controller that has split off from its pool, where a client must try the others.

**Fix.** A quorum of several controllers is healthy, and refuses requests at once with the same reason. The nodes' `/healthz` has that reason too.

**Test.** `TestRestoredQuorumIsHealthyAndRefusesRequestsUntilNodesRestart` in `test/operations`. Only the reproduction was run without the fix.

**Cost.** None.
