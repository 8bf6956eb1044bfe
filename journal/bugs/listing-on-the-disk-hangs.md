# listing-on-the-disk-hangs: a command whose system calls are traced never ends a listing

Ids: listing-on-the-disk-hangs. Tier 2. Status: fixed

**Found by** a tester of [remote-edge-lists-other-inodes](remote-edge-lists-other-inodes.md). Tests had it before; that fix extended it to `--remote` programs.

**Symptom.** After `fallocate -l 2200M large; rm large`, which moves a command to the node's disk, `ls` repeated `getdents64` without an end.

**Cause.** The agent performs that call itself, and delivers the result at the stop of a `PTRACE_INTERRUPT`. A command on the disk also stops at the exit of each call, and the kernel lets that stop replace the other. The call was restarted, and the agent interrupted it again.

**Fix.** A pending reply is delivered at the exit of its call too.

**Test.** `TestEdgeOnTheDiskListsADirectory` (test/userfiles). The tester's scripts for a program and for a test pass.

**Cost.** One look at the pending replies for each traced system call; not timed.
