# partitions-13: nodes follow one controller's opinion of who is dead

Ids: partitions-13, partitions-8. Tier 1. Status: fixed

**Found by** an independent model that tested network faults

**Symptom** With one broken link between a controller and a node, syncs of other nodes return with all copies in one zone, or hang.

**Cause** The pool view had the health states of the one controller that sent it.

**Fix** While a node is silent towards a controller, that asks the other controllers for their sessions. A node with any session is alive in the pool view, and for the controller's own artifact operations. Coordinators still use their controller's own states.

**Test** `TestSyncReachesAZoneThatOneControllerCannotReach` in `test/network`.

**Cost** While any registered node is silent, each controller makes two calls a second to each other one.
