# operator-66: a dead node could not be removed while a build waited for its label

Ids: operator-66. Tier 3. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** `nodes remove` said `drain it first`, and the drain never ended.

**Cause.** A shard names its dead owner until it has a successor, and any such mention refused the removal.

**Fix.** The command records whether the node is dead, and then skips that check. The build keeps waiting for a node with the label.

**Test.** `TestDeadNodeIsRemovedWhileABuildWaitsForItsLabel` (test/operations).

**Cost.** Removing both the dead owner and the dead backup of a shard fails its build at once instead of after 30 s.
