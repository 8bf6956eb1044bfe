# K28: `pause` and `resume` wait for the controllers

Ids: K28. Tier 1. Status: open

**Found by** the project's own journal.

**Symptom.** `allstop pause` returns up to 1.5 s late during an election. It fails after 15 s while `main` has no node. A failed node's threads show as `stopped` beyond 5 s if a majority of the controllers' disks stall.

**Cause.** A request without a session waits until Raft has its audit record, and the first stop of a build waits for reserved epoch numbers. A stop without any shard has nothing to publish.

**Fix.** None was attempted. Answering before the audit record is durable would undo K18. A stop without shards needs a state for a thread without a node, in every client.

**Test.** `TestPauseEndsWhileMainHasNoNode`, an expected failure.

**Cost.** None.
