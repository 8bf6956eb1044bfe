# K15: an old copy of a thread publishes artifacts during a complete stop

Ids: K15. Tier 1. Status: fixed (a late copy can be stored, but not downloaded)

**Found by** the project's own network tests; an independent model reproduced it on real processes

**Symptom** A node is cut off from the controllers, and its threads are recovered elsewhere. During a later complete stop, the old copies go on running commands and syncing artifacts that users can download.

**Cause** Only the coordinator told a node that its shard had moved. Sealed backups ignored its writes without an answer, and a sync does not depend on the event log.

**Fix** A backup tells the writer when its log is sealed, and answers each later write in the same way; the node then releases the shard, which kills its commands. In case no notice arrives, a thread commits a new record before each sync, which a sealed log cannot do.
A replica also checks for cancellation between the write of a copy and its rename, so a write that a slow disk has delayed past the cancellation stores nothing.

**What is left** A sync that began before the seal can still store its copies, if the cancellation has not reached the replica by that check. No thread gets its result. A replica would have to check the writer's generation atomically with the seal, which happens on other nodes;
any check before the rename leaves the same interval. That needs a fence on every node that can hold a replica before each recovery, so one silent node would block recoveries. It was not built.

**Test** `TestOldCopyOfAThreadEndsOnceItIsRecovered` in `test/network`, and `TestWriterHearsOfItsFence` in `internal/store/eventlog`. `TestCancelledSyncStoresNoCopy` in `internal/store/artifact`. No test isolates the commit before a sync. What is left: `TestSyncCancelledBetweenCheckAndCommitStoresNoCopy` beside it, an expected failure.

**Cost** One round trip to a backup before each sync; not measured. A third copy whose write ends more than 250 ms after its sync has returned is discarded, and repair makes it again. Wire format: `EventLogFrame.fenced_writer_id`.

**Still open.** A download finds any copy that the build pins, so a fence on syncs would not suffice: the old owner's own copy appears when its node returns. Downloads would have to use only the pins that the event log has committed.

**Closed.** Impossible for the storing of a copy: see [the limits of pools and stops](../undecidable-cases.md).

**Reopened for the download.** An independent model has checked that only the storing is impossible: see [the review](../review-of-watched-commands.md).

**Fixed.** A download from a running build needs [a publication in its event log](../published-artifacts.md).
