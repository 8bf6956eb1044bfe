# operator-48: `drain` reported a silent node with the last copies as drained
Ids: operator-48. Tier 1. Status: fixed

**Found by** an independent model that tested disks, drains and access.

**Symptom.** A partition of 12 s between controllers and nodes ended three waiting drains with "drained". The operator erased the nodes, which lost all synced artifacts.

**Cause.** `checkDrainProgress` counted a dead node as drained.

**Fix.** Only the answer of the node itself ends a drain. For a dead node, `drain` waits and names `allstop nodes remove`, which retires a machine that is permanently lost.

**Test.** `TestDeadNodeIsNotDrainedButCanBeRemoved` (test/operations).

**Cost.** A script that drains a dead node waits until the node returns or is removed. `DrainNodeResponse` has a new field.
