# partitions-4: a rolling drain makes evictable outputs permanent

Ids: partitions-4. Tier 2. Status: fixed

**Found by** an independent model that tested network faults

**Symptom** After a drain of each node, the unsynced outputs of ended builds have three synced copies, and the disks fill.

**Cause** A drain moved unsynced copies with the requests that make replicas.

**Fix** A handover gives one other node a copy with a pin of the kind "produced". The receiver omits a copy of ended builds if it would have to evict it.

**Test** `TestRollingDrainLeavesUnsyncedCopiesEvictable` in `internal/store/artifact`. `TestDrainingMovesFlushedArtifacts` required three synced replicas of a flushed artifact, which is this bug; it now requires that the artifact is readable and not synced.

**Cost** A flushed artifact still has one copy after a drain, where it had three. Copies that an earlier release has synced in a drain stay until they expire.
