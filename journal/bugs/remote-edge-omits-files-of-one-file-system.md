# remote-edge-omits-files-of-one-file-system: `du -x` leaves out every file

Ids: remote-edge-omits-files-of-one-file-system. Tier 1. Status: open

**Found by** a tester, during the fixes to e8326789.

**Symptom** In a `--remote` edge, `du -x` of a tree of 4.5 MB wrote `1M`. A Bazel action sees the same devices.

**Cause** [`xino=off`](../listings-without-lookups.md) gives files other device numbers than their directories, and only tests have their statuses translated. The bug that this option ends was worse.

**Fix** None is merged. In an attempt, the agent answered `stat` and `fstat` for `--remote` programs, as it does for tests, with the device of the overlay and the layer in the high bits of the inode number. The reproduction was then right. That changes every such command, and neither its cost nor nodes without privileges were tested. For actions it would also cost compilers their memos.

The other design, which was not built, runs such commands on the disk, where one file system has both layers, at two stops for each system call.

**Test** `TestFilesHaveTheDeviceOfTheirDirectory`, an expected failure.

**Cost** None.
