# task-descriptor-has-other-device: `/proc/self/task/TID/fd/N` has another device than its file

Ids: task-descriptor-has-other-device. Tier 3. Status: fixed

**Found by** a tester of e7aa48992. It is new with bfc20ab90.

**Symptom** In a `--remote` program, `stat` of that path showed another device number than `fstat(N)`. `/proc/self/fd/N`, `/proc/thread-self/fd/N` and `/proc/PID/fd/N` were right.

**Cause** The agent resolved `self` in its own `/proc`, whose `task` directory has the ids of another pid namespace. The lookup failed there, so the kernel answered, with the device of a layer.

**Fix** Before `task`, `self` leads to the process's id in the sandbox's pid namespace. A command cannot have another procfs, since a mount moves it to its client.

**Test** `TestDescriptorOfATaskHasTheDeviceOfItsFile`, under three kinds of account.

**Cost** One read of the thread's status for such a path.
