# K38: partial stops under message traffic on starved nodes

Ids: K38. Tier 2. Status: fixed

**Found by** an independent review of d0559017.

**Symptom.** Under message traffic on 100 nodes with 15% of a core each, 32 to 47% of stops are partial at d0559017, against 21 to 35% at 0962a31 (three alternating runs). Threads are shown as `lost` although no node died. `bench pool --node-cpu-percent` makes such a pool.

**Cause.** From reading: since 0962a31, a node that misses three stops in 10 s loses its shards ([slow-nodes.md](../slow-nodes.md)). Their threads are `lost` while they replay, on a node that is as starved.

**Fix.** None. It was not reproduced on six cores: with 50 nodes at 10% of a core, 2 of 149 stops were partial at d0559017, 1 of 150 at 0962a31, and 0 to 8 of about 150 now. With 32 nodes at 15%, none was, now or at 0962a31.
A move without a `lost` interval needs a prepared owner, as [K32](K32.md) does.
Showing such a thread as `unconfirmed` was rejected: the stop would be as partial, and the guarantees define `lost` to include a replay on a new node.

**Test.** `TestThreadThatLeavesALateNodeIsNotLost`, an expected failure. It shows the `lost` state, not the share of partial stops.

**Cost.** None.

**Closed.** A lagging node now [hands its shards over](../handover.md), so their threads are never `lost`, and the test asserts a complete stop. The share of partial stops on 100 starved nodes was not measured again.

One run on 32 nodes with 15% of a core each, at a fifth of the load on a busy host, had 1 partial stop in 48, with late nodes but no lost thread and no dead node.
