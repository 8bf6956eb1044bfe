# third-copies-fail-sync: third copies of outputs made a write fail

Tier 2. Status: fixed

**Found by** a tester of 0912deb2.

**Symptom.** On disks that two copies of the outputs filled to 65%, a later `write_artifact` failed at once. e8326789 completed that build.

**Cause.** [The third copies](../sufficient-holders.md) gave way only in a later round, which commands wait for, but writes and syncs do not.

**Fix.** A write that finds no space gives up backups of other nodes' outputs, one at a time, and goes on. If all are second copies that fit nowhere, it has the other nodes drop third ones.
A first version tried only one backup, and passed 3 of 4 runs of the script; this one passed 6 of 6.

**Test.** `TestThirdCopyMakesRoomDuringAWrite` (internal/store/artifact).

**Cost.** A write that cannot fit fails only after the node has given up all such backups that others can take.
