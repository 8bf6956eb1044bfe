# K13: recording changes how a traced process behaves

Ids: K13, K16. Tier 2. Status: partly fixed (the limits on `strace --seccomp-bpf`, strict seccomp, ARM64 and early pids remain)

**Found by** the project's own journal ([transparent-recording.md](../transparent-recording.md), [test-reliability.md](../test-reliability.md)).

**Symptom.** Recording causes `EINTR` in a traced process and short pipe writes; its ARM64 code has never run. A local command can lose a descriptor, and early pids vary.

**Cause.** Go's `ForkExec` overwrites the descriptor after the highest one that it passes, if another goroutine has just closed lower ones. The kernel wakes a traced thread even for a signal that it ignores.

**Fix.** A supervisor's socket now lies above all inherited descriptors. Nobody has attempted the rest: a tracer would have to split a short `write` into two calls and add their results, a thread has only one tracer, and Go cannot choose a pid.

**Test.** `TestSupervisorInheritsEveryDescriptor` in `internal/exec/command`. `TestIgnoredSignalShortensNoWriteOfAnObservedCommand` there shows the short write, as an expected failure.

**Cost.** One listing of `/proc/self/fd` for each start of a supervisor; not measured.

**Narrowed, and wider in scope.** Every command is now traced and has a filter. On x86-64 the tracer completes `write` and `writev`. `send`, `sendmsg`, `MSG_WAITALL`, 32-bit programs and commands with breakpoints keep their short counts, and a program's own filter can miss calls: see [the review](../review-of-watched-commands.md).

**Writes are complete now,** also under breakpoints, across stops, and for `send` and `sendmsg`: see [interrupted-writes](../interrupted-writes.md). So are `MSG_WAITALL`, the other calls with a partial count, and those of 32-bit programs: `TestStopsAndYieldsShortenNoTransfer`. The limits on `strace --seccomp-bpf`, strict seccomp, ARM64 and early pids remain.
