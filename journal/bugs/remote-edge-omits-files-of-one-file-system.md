# remote-edge-omits-files-of-one-file-system: `du -x` leaves out every file

Ids: remote-edge-omits-files-of-one-file-system. Tier 1. Status: fixed

**Found by** a tester, during the fixes to e8326789.

**Symptom** In a `--remote` edge, `du -x` of a tree of 4.5 MB wrote `1M`. A Bazel action sees the same devices.

**Cause** [`xino=off`](../listings-without-lookups.md) gives files other device numbers than their directories, and only tests had their statuses translated. The bug that this option ends was worse.

**Fix** The agent answers `stat`, `statx` and `fstat` of these commands with the device of their root, and keeps the inode numbers distinct. [The options](../listings-without-lookups.md#what-xinooff-changes) have the figures.
Known compilers, linkers and archivers, a debugger's shell, and the 32-bit calls other than `statx` still get the kernel's values.

**Test** `TestFilesHaveTheDeviceOfTheirDirectory`, for edges and actions under three kinds of account, and its variant for a host with a seccomp listener. `TestMappedInodesAreStableAndDistinct`.

**Cost** None that shows at a command's start. Each `stat` of such a command takes about 40 µs more, and a short compilation as an action took up to 18% longer. A command whose lookup the agent cannot repeat, as of `/proc/..`, runs on the client.
