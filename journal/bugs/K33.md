# K33: a local crash under `timeout` has no stack

Ids: K33. Tier 3. Status: open

**Found by** the project's own notes on local crashes.

**Symptom** A local command that crashes under `timeout`, or beside another crash with the same core file name, has no stack. A process under `sudo` cannot be frozen.

**Cause** A core file is matched with its command by the process group, which `timeout` changes. Its other ids are those of processes that have exited, or are shared by all commands of the client.

**Fix** None was attempted. A marker in the environment would differ from Ninja, and a match by time could show the crash of another command.

No exact match exists for an unobserved command: a core file has the ids of its process, parent, group and session, but no ancestry. Another session for each command would take away the terminal that Ninja leaves it. Of two crashes with one file name the kernel keeps one file, and it refuses the user's signals to a process of root.

**Test** `TestLocalCrashUnderTimeoutHasStack` in `test/native`, as an expected failure.
