# task-descriptor-has-other-device: `/proc/self/task/TID/fd/N` has another device than its file

Ids: task-descriptor-has-other-device. Tier 3. Status: open

**Found by** a tester of e7aa48992. It is new with bfc20ab90.

**Symptom** In a `--remote` program, `stat` of that path shows another device number than `fstat(N)`. `/proc/self/fd/N`, `/proc/thread-self/fd/N` and `/proc/PID/fd/N` are right.

**Cause** From reading: the agent resolves `self` in its own `/proc`, whose `task` directory has the ids of another pid namespace. The lookup fails there, so the kernel answers, with the device of a layer.

**Fix** None yet. The agent must find the thread's id in the pid namespace of the procfs that the path names. The innermost id would be wrong in a nested namespace that has not mounted its own.

**Test** `TestDescriptorOfATaskHasTheDeviceOfItsFile` is an expected failure.
