# storage-9: a node with a failed or hung disk, or a wrong MTU, stays in service

Ids: storage-9, storage-19, partitions-7. Tier 2. Status: partly fixed (a node whose outgoing large packets are lost can still block a build)

**Found by** two independent models, which tested artifacts and network faults

**Symptom** Such a node is alive and unimpaired, keeps getting threads, and fails or blocks their builds.

**Cause** The disk check was only `statfs`, which shows neither a hang nor ext4's emergency read-only state. The network check used only small packets.

**Fix** The node writes one byte to its data directory twice a second, and after each failed operation. An error, or a write that is pending for ten checks, impairs it. Its direct pings, and those that it asks for, are larger than an Ethernet packet.

**Test** `TestFailedOrHungWriteIsReportedUntilOneSucceeds` in `internal/node/health`, `TestNodeThatCannotWriteIsImpaired` in `test/operations`, and `TestDirectPingNeedsAFullPacket` in `internal/net/transport`. The first two use the probe's file, so they cannot run without the fix; the scripts with a real ext4 pass.

**Cost** The file `disk_probe`, and 4 KiB of pings in 2 s for each node. The probe has no `fsync`, so that a busy disk does not count as hung; a device that fails only `fsync` is left to the refusals of syncs.
