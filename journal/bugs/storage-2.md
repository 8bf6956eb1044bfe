# storage-2: one full disk fails or hangs builds although other nodes have room

Ids: storage-2, storage-10, storage-12, storage-18, storage-21, K9. Tier 2. Status: fixed

**Found by** an independent model that tested artifacts and recovery; K9 by the project's own tests

**Symptom** With one full or small disk: a sync fails although its zone has room (2), a large fetch or write fails its thread (10), loading the program fails (12), a large shard cannot move in a pool of three (18), and a new thread fails because its shard has moved before (21).

**Cause** (2) Three attempts in one zone met the sync's goal. (10) The failed write removed its file, so the disk did not count as short. (12) A read needed a local copy. (18) The full node stayed a backup, and could not take the image. (21) Moves were counted for each shard, for ever, together with those for lag.

**Fix** (2) A sync asks further nodes until its attempts span two failure domains. (10) `ENOSPC` impairs the node for 5 s, once for each thread, so its threads move. (12) A read that the disk refuses keeps no copy. (18) A full node is a backup only if no other node can be. (21) Each cause has its own count, and a new thread resets that of disks. K9 is left, because a node cannot see the errors of a command's writes without intercepting them, and repeating every failed command would run each real failure twice: a neighbor of a command that fills and frees the disk within 10 ms is still repeated only if it prints the English text of `ENOSPC`.

**Test** `TestSyncAsksTheSecondZoneAgainAfterARefusal` and `TestReadNeedsNoSpaceOnTheDisk` in `internal/store/artifact`, `TestThreadLeavesADiskThatIsTooSmallForItsWrite` in `test/operations`, and `TestFullDiskIsNoBackupWhileAnotherNodeCanBe` and `TestEachThreadMayLeaveThreeFullDisks` in `internal/control/coordinator`. `TestCommandIsRepeatedAfterAShortageThatNoCheckHasSeen` in `test/operations` shows K9 as an expected failure.

**Cost** (10) All threads of the node move, and their commands start again. (18) In a pool of three with a full disk, logs have one backup.

**End.** Fixed: a shortage between two checks no longer reaches a command. See [command-volumes.md](../command-volumes.md).
