# freezer-1: after a stop, the file calls of a command failed with ENOSYS

Ids: freezer-1. Tier 1. Status: fixed

**Found by** an intermittent failure of `TestHostWithListenerObservesCommands`.

**Symptom** On a host that already has a seccomp listener, and with the signal freezer, an observed command ended after a thaw: "libc.so.6: cannot open shared object file: Error 38".

**Cause** A thread ended, here by `execve`, between the freezer's listing and its `ptrace` call. The freezer took it for untraceable, marked its process as signalled, and detached that process at the thaw. Without a tracer, the filter fails each intercepted call. The guard against this read the earlier results after the listing, and also counted an earlier success as a failure.

**Fix** A thread is signalled only if `ptrace` had failed for it before a listing that still has it.

**Test** `TestFreezerDoesNotSignalAThreadThatExitedAfterItsListing` in `internal/exec/command`. Under load, 1 of 36 runs of 300 freezes signalled a vanished thread and failed in this way before the fix, and 0 of 91 after it. In 5 of those 91, beside the package's tests under the race detector, the command was alive but printed nothing for 6 s. That may have been CPU starvation, and was not examined.

**Cost** None was measured. An untraceable thread can get its signal one poll later.
