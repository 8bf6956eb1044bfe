# partitions-5: a fixed timeout cancels a transfer that makes progress

Ids: partitions-5, partitions-12. Tier 2. Status: fixed

**Found by** an independent model that tested network faults

**Symptom** Over a slow link, a repair starts again at byte 0 for ever, and so does the move of a large shard. After a crash, the build fails instead.

**Cause** A repair request had a timeout from the artifact's size, which also cancelled the receiver's fetch. The recovery of a log had one minute in all.

**Fix** The fetch of a repair outlives its request, and the next request joins it. The request keeps its timeout, so a hung disk does not block other repairs. A recovery fails only after a minute without new content. That alone did not fix partitions-12: the log's window took each slow chunk for lost, and filled the link with duplicates. It now keeps its chunks in flight if an acknowledgement goes beyond the retransmission.

**Test** `TestRepairTransferOutlivesItsRequest` in `internal/store/artifact`, and `TestRecoveryEndsOnlyForLackOfProgress` and `TestWindowUsesMostOfASlowLink` in `internal/store/eventlog`.

**Cost** None.
