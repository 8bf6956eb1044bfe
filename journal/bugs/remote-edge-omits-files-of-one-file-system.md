# remote-edge-omits-files-of-one-file-system: `du -x` leaves out every file

Ids: remote-edge-omits-files-of-one-file-system. Tier 1. Status: open

**Found by** a tester, during the fixes to e8326789.

**Symptom** In a `--remote` edge, `du -x` of a tree of 4.5 MB wrote `1M`. A Bazel action sees the same devices.

**Cause** [`xino=off`](../listings-without-lookups.md) gives files other device numbers than their directories, and only tests have their statuses translated. The bug that this option ends was worse.

**Fix** None yet, and neither of two designs was built. The agent could answer `stat` and `fstat` for such commands, as for tests, which needs a further scope of the filter and costs compilers their memos. Or they could run on the disk, where one file system has both layers, at two stops for each system call.

**Test** `TestFilesHaveTheDeviceOfTheirDirectory`, an expected failure.

**Cost** None.
