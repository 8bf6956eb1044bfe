# operator-52: one full disk gave a successful build with a truncated output
Ids: operator-52. Tier 1. Status: partly fixed (a full disk can go unnoticed in a command that traces itself)

**Found by** an independent model that tested disks, drains and access.

**Symptom.** `seq 5000 >table; echo generated` on a node whose disk had just filled produced an empty output.

**Cause.** The node checked its disk only after a command had failed.

**Fix.** Before it stores or caches any output of a command with exit code 0, the node checks whether its disk is exhausted, or is short while the command has printed the text of ENOSPC. The command then ends with ENOSPC, so its thread moves and repeats it, and a Ninja edge or test runs on the client. With that text on a disk that has room, the command is repeated once and not cached.

A later change covers a disk that has room again at the command's end. While it has under 4 GiB free, the node already measured it every 10 ms. It now keeps the time of the last exhaustion, also while it is impaired, and treats each command that was running then in the same way.

**Open.** A refused `fallocate` uses no space, and a shortage can lie between two measurements. If the command also discards the error message, the node has no evidence, and accepts and may cache the result. It would have to trace the result of every write, which was not attempted. A test that has used a node's network and hides the error keeps its result if the disk has room at its end ([recheck-18](recheck-18.md)).

**Test.** `TestCommandThatIgnoresAFullDiskYieldsNoTruncatedOutput`, `TestCommandThatReportsNoSpaceAndSucceedsIsRepeatedAndNotCached`, `TestCommandIsRepeatedIfTheDiskWasFullWhileItRan`, and `TestSilentWriteErrorThatLeavesFreeSpaceChangesNoOutput` (test/operations).

**Cost.** One `statfs` for each command. A successful command that prints that text, or during which the disk was full, runs again. One that ends with under 256 KiB or 16 inodes free fails if no other node can take it. One that meets a briefly full disk in four consecutive runs fails too ([recheck-17](recheck-17.md)).

**End.** Commands now write to a private tmpfs, or are traced on the disk; the cases that remain are in [command-volumes.md](../command-volumes.md).

**Ended.** Forks, kills for memory, host paths and asynchronous I/O are fixed, and a thread with another tracer is impossible: see [watched-commands.md](../watched-commands.md).

**Checked by an independent model,** for the second tracer: see [the review](../review-of-watched-commands.md).

**The case that is left** has a test, which is expected to fail: `TestRefusedWriteOfACommandThatTracesItselfGivesNoResult` (test/recovery). A command on the disk calls `PTRACE_TRACEME` and ignores a refused `fallocate`. Its result is accepted, while the same run without that call is discarded.
