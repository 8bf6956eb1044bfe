# A record publishes an artifact, and a pin does not

**Problem.** `artifact get` served every copy that a readable build pinned. A stop does not hold a transfer, and the old copy of a recovered thread can finish a write,
so the set of downloadable artifacts grew during a complete stop ([K15](bugs/K15.md)). Preventing the copy is [impossible](undecidable-cases.md).

**Rule.** While a build runs, a download by digest finds its workspace, and each artifact whose sync has returned to a thread. Once it has ended, a download finds all that it pins, as for the builds of earlier releases.

| Option | Result |
|---|---|
| A provisional and a published state for pins | Rejected on paper. If the state changes before the sync returns, that second write can be overtaken like the first. If it changes afterwards, a returned sync is unreadable for a while, and for ever if its node dies. It also changes the stored format. |
| The coordinator confirms each sync | Rejected on paper. Each sync would take another round trip, wait during an outage of the controllers, and need a copy for the successor. |
| A record in the shard's log, and a question in each download | Built. |

**Mechanism.** A thread appends a `PublicationRecord` when its sync has passed the gate, so a stopped thread appends none, and a sealed log commits none. Nothing waits for that record.
The gateway reads the shard table through Raft, and asks the owners. One committed record means yes. No needs the answer of every owner, at the active generation or a later one.
If an owner is silent, the backups of its log are asked too, because its shard may wait for a node with its labels for any time. Their answer can only be yes.

**Costs.** One record for each sync of new content, and 8 bytes for each synced artifact in the shard's image. A download from a running build makes one call to each node with a shard.
A download of unpublished content waits for the recovery of a silent shard, and says so after 20 s.

**Boundaries.** A debugger downloads unsynced artifacts by handles that a stop has shown, and asks no question. In a partial stop, the sync of a thread that is not shown as stopped can return.
Its artifact is then served: the promise that a returned sync is readable excludes any other answer.

| Row | End | Tests |
|---|---|---|
| K15 | Fixed | `TestDownloadServesOnlyTheSyncsThatHaveReturned`, `TestSyncCancelledBetweenCheckAndCommitStoresAnIntactCopy` |
