# K33: a local crash under `timeout` has no stack

Ids: K33. Tier 1. Status: partly fixed (a process under `sudo` is frozen only if the client has a delegated cgroup)

**Found by** the project's own notes on local crashes.

**Symptom** A local command that crashes under `timeout`, or beside another crash with the same core file name, has no stack. A process under `sudo` cannot be frozen.

**Cause** A core file is matched with its command by the process group, which `timeout` changes. Its other ids are those of processes that have exited, or are shared by all commands of the client.

**Fix** None. A marker in the environment would differ from Ninja, and a match by time could show the crash of another command. A core file has the ids of its process, parent, group and session, but no ancestry, and another session for each command would take away the terminal that Ninja leaves it.

An independent model checked the earlier claim that no fix exists, and found that it holds only in part:

- **`timeout`.** The supervisor can sample the process groups of its descendants. A trial build did that every 100 ms. A crash after 300 ms then had a stack in 5 of 5 builds, and one at once or after 50 ms in 0 of 5. It was not kept: it adds a timer to every local command, makes the stack depend on scheduling, and a sampled id can be reused by another command. `restart` of the edge traces it instead.
- **Two crashes.** A hard link made between them kept both core files, outside Allstop. Watching the directory could thus save all but nearly simultaneous ones. That was not tried in Allstop.
- **`sudo`.** The kernel refuses the user's signals and `ptrace` for a process of root. The freezer of a delegated cgroup needs neither, and freezes it.

**Test** `TestLocalCrashUnderTimeoutHasStack` in `test/native`, and `TestDelegatedCgroupFreezesAProcessOfAnotherUser` in `internal/exec/command`. `TestSignalFreezerFreezesAProcessOfAnotherUser` there is an expected failure.

Crashes under `timeout` or beside each other now have stacks ([first-failure](../first-failure.md)). Only the freeze of `sudo` without a delegated cgroup remains open. The client then takes the safe side: it never confirms the freeze. Asking the user's systemd for a scope would help where one runs, and was not tried.
