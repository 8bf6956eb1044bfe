# K8: a stop under the signal freezer can kill a program with LeakSanitizer

Ids: K8. Tier 2. Status: partly fixed (the race of the signal freezer)

**Found by** the project's own tests, once in 20 programs at a load average of 190.

**Symptom** LeakSanitizer had a fatal error. A traced `restart` also failed a sanitizer program.

**Cause** The freezer checks `hasSanitizer` and then seizes the thread. If it is descheduled in between, the process can exec a sanitizer program and reach its leak check, whose tracer then cannot attach. A test that forces this order gets the same fatal error; whether the one failure under load had this cause is not known.

**Fix** A traced local run now has the seccomp filter of the nodes, so the client releases a process that the command attaches to. The race is left: Linux has no seize that is conditional on the process being unchanged, and a second check after the seize comes too late for a tracer that is already attaching. `SIGSTOP` before the seize would close the window, but parents can observe it. The cgroup freezer is not affected.

**Test** `TestCommandThatRecordsCrashesCanUseLeakSanitizer` in `internal/exec/command` shows the traced restart. `TestDelayedSeizeDoesNotFailLeakSanitizer` is expected to fail: it delays the freezer after its check, and blocks the `PTRACE_ATTACH` of a real LeakSanitizer with a seccomp listener until the seize is done. The program failed in 60 of 60 runs, and in 0 of 5 with the delay before the check. Unforced, the race did not show in ten runs (200 programs) of `TestInPlaceFreezesDoNotDisturbTracers/cc/signal` on four cores, at a load average of about 135.

`strace` failed in that test for [another reason](freeze-fails-attach-to-child.md), which is fixed.

By reading, a freeze that ends before it is confirmed holds no thread with ptrace, so its thaw can still [discard the `SIGSTOP` of an attach](leak-check-hangs-after-thaw.md).

**Cost** A daemon that a traced run leaves keeps the filter, and can neither attach a tracer nor gain privileges.
