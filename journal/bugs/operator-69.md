# operator-69: a thread that waited for its first node was shown as lost

Ids: operator-69. Tier 3. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** With the only node of a label drained, `pause` said `1 thread lost ()` and `2 threads on 2 nodes`.

**Cause.** A shard without an owner took the path of one whose owner has died, with an empty node name. Failure cuts had the same mistake.

**Fix.** Its threads are `unconfirmed (waiting for a node)`, and the summary counts only real nodes. The stop stays partial, since only a node can confirm a thread. The shard keeps its state within the protocol.

**Test.** `TestThreadWithoutANodeIsNotLost` (test/operations). `TestPauseEndsWhileMainHasNoNode` (test/stops) expected `lost` for such a thread, and now expects `unconfirmed`.

**Cost.** None.
