# storage-9: a node with a failed or hung disk, or a wrong MTU, stays in service

Ids: storage-9, storage-19, partitions-7. Tier 2. Status: fixed

**Found by** two independent models, which tested artifacts and network faults

**Symptom** Such a node is alive and unimpaired, keeps getting threads, and fails or blocks their builds.

**Cause** The disk check was only `statfs`, which shows neither a hang nor ext4's emergency read-only state. The network check used only small packets.

**Fix** The node writes one byte to its data directory twice a second, and after each failed operation. An error, or a write that is pending for ten checks, impairs it. Its direct pings, and those that it asks for, are larger than an Ethernet packet. With outgoing packets lost, that moved the threads, but the node still claimed copies that it could not send. A read that has stalled for 30 s therefore ignores the pool's only isolated node, and the artifact is regenerated.

**Test** `TestFailedOrHungWriteIsReportedUntilOneSucceeds` in `internal/node/health`, `TestNodeThatCannotWriteIsImpaired` in `test/operations`, and `TestDirectPingNeedsAFullPacket` in `internal/net/transport`, and `TestStalledReadGivesUpOnlyOnASingleIsolatedHolder` in `internal/store/artifact`. All but the ping's test use parts of the fix, so they were not run without it; the scripts with a real ext4 and real packet filters pass.

**Cost** The file `disk_probe`, and 4 KiB of pings in 2 s for each node. The probe has no `fsync`, so that a busy disk does not count as hung; a device that fails only `fsync` is left to the refusals of syncs.
