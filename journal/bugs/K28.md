# K28: `pause` and `resume` wait for the controllers

Ids: K28. Tier 1. Status: fixed

**Found by** the project's own journal.

**Symptom.** `allstop pause` returns up to 1.5 s late during an election. It fails after 15 s while `main` has no node. A failed node's threads show as `stopped` beyond 5 s if a majority of the controllers' disks stall.

**Cause.** A request without a session waits until Raft has its audit record, and the first stop of a build waits for reserved epoch numbers. A stop without any shard has nothing to publish.

**Fix.** After 3 s without a node for `main`, the stop is published with `main` as `lost` and a notice. `refresh` completes it once `main` is placed.
The other waits no longer need a leader:

- The copy of the debug state in the memory of a majority also reserves epoch numbers.
- If Raft has not committed an audit record after 50 ms, a majority of the controllers write it to a file in `pending-audit`. Each proposes it until Raft has it, also after a restart, and a stamp makes it take effect once.
- `resume`, and the listing that `pause` prints, read the stop, and confirmed with Raft that its coordinator had not been replaced. The test showed this third wait. After 50 ms they now ask a majority for the term of the debug state's register.

**Test.** `TestPauseEndsWhileMainHasNoNode`, `TestFirstPauseNeedsNoWriteToRaft`, and `TestPauseAndResumeDoNotWaitForAnElection` in `test/network`. A pause and a resume together took 0.25 s there, and 0.7 to 1.1 s before.

**Cost.** One synced file on each controller for each such request during an election. Wire format: `StoreAuditRecord`.
