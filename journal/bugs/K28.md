# K28: `pause` and `resume` wait for the controllers

Ids: K28. Tier 1. Status: partly fixed (the waits for an election and for stalled disks remain)

**Found by** the project's own journal.

**Symptom.** `allstop pause` returns up to 1.5 s late during an election. It fails after 15 s while `main` has no node. A failed node's threads show as `stopped` beyond 5 s if a majority of the controllers' disks stall.

**Cause.** A request without a session waits until Raft has its audit record, and the first stop of a build waits for reserved epoch numbers. A stop without any shard has nothing to publish.

**Fix.** After 3 s without a node for `main`, the stop is published with `main` as `lost` and a notice. `refresh` completes it once `main` is placed. No fix of the other two waits was attempted: answering before the audit record is durable would undo K18.

**Test.** `TestPauseEndsWhileMainHasNoNode`; before the fix, a test of the state machine showed that it published no such stop. What is left: `TestFirstPauseNeedsNoWriteToRaft`, an expected failure.

**Cost.** None.
