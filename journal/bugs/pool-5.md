# pool-5: a build that fails for lack of space leaves every disk full
Ids: pool-5. Tier 2. Status: fixed

**Found by** an independent model that tested pools.

**Symptom** A build whose `write_artifact` calls fill the disks can leave every node full and impaired after it has failed, which delays other builds and can block `drain`.

**Cause** Content above 64 KiB does not go into the event log, so `write_artifact` synced it for the recovery of its thread. Synced pins last for the retention time, although no thread is recovered after the end.

**Fix** Those replicas are pinned in a reserved replica group, whose pins eviction, repair and drains treat as unsynced once the build has ended. A sync by the program, a checkpoint or the result adds pins in the artifact's own group, which stay.
An artifact above 64 KiB that a thread has read with `read_artifact` is still synced for the retention time, and so are the pins of earlier releases.

**Test** `TestDisksRecoverAfterBuildFailsForLackOfSpace` (test/recovery; it needs root for tmpfs) requires free space and no impaired node within 8 s. `TestTemporaryReplicasAreEvictedAfterTheBuildUnlessSynced` (internal/store/artifact).

**Cost** The digest selects the nodes of these replicas, so a writer connects to more nodes, and a reader whose producer has failed searches the pool. A later sync of the artifact can make further copies.
