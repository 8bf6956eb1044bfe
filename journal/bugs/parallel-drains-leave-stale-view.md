# parallel-drains-leave-stale-view: a controller kept a view that lacked some drains

Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** After 60 concurrent drains, controllers listed different nodes as draining, and some commands never returned.

**Cause.** The commands of one Raft entry share its index, and a view could be taken between two of them. It then counted as current.

**Fix.** The state applies an entry in one step, so an index identifies one view. A counter beside the index was rejected: a node could still have gone back to a partial view of another controller.

**Test.** `TestViewHasAllCommandsOfItsIndex` (internal/control/poolstate).

**Cost.** Readers wait for a whole entry.
