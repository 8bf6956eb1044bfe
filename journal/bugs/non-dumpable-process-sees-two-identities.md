# non-dumpable-process-sees-two-identities: `stat` and `fstat` differ after `PR_SET_DUMPABLE`

Ids: non-dumpable-process-sees-two-identities. Tier 2. Status: fixed

**Found by** a tester of 6d2c6a85.

**Symptom** On an agent that is not root, an action that had made itself non-dumpable failed in Python's `shutil.rmtree`, because `lstat` and `fstat` of one directory differed. Tests and `--remote` programs saw that too.

**Cause** The agent may not enter `/proc/TID/fd` of such a process. It took the `EACCES` for the command's own, and let the kernel answer with the numbers of a layer.

**Fix** It then duplicates the descriptor with `pidfd_getfd`, which needs only the permission to trace. It finds the path of a descriptor likewise, so `openat` no longer moves such a command to its client.

**Test** `TestProcessThatIsNotDumpableSeesOneIdentityOfAFile`, under three kinds of account.

**Cost** A few system calls for each use of a descriptor by such a process.
