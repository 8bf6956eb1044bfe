# V6: a read under the lock of all backups, a late marker, and an unchecked shard id

Ids: V6. Tier 2. Status: fixed

**Found by** a reader of e8326789.

**Symptom.** By reading: a stalled disk could stop the backups of all logs on a node; a late marker could make a stop wait 150 ms; a batch from shard 2^32 would allocate until the node died.

**Cause.** `ReadCopy` held the lock while it read. The gate kept the last marker that had arrived. Shard ids in a batch sized arrays.

**Fix.** `ReadCopy` reads a clone of the list of blocks without the lock. A marker has its term, and the gate keeps the highest. A node discards a batch that lacks a part, or names a shard more than 4,096 beyond its table; the sender retransmits a valid one. Panics are still not contained ([V1](V1.md)).

**Test.** `TestReadOfACopyFromAStalledDiskHoldsNoLock`, `TestOnlyTheMarkerOfThisStopEndsTheWaitForTheWaker`, `TestValidBatchesOfAnyContentKeepTheShardSmall`.

**Cost.** One pass over the envelopes of each batch.
