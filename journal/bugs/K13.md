# K13: recording changes how a traced process behaves

Ids: K13, K16. Tier 2. Status: partly fixed (the limits on `strace --seccomp-bpf`, strict seccomp, ARM64 and early pids remain, and a short transfer in a process with several threads)

**Found by** the project's own journal ([transparent-recording.md](../transparent-recording.md), [test-reliability.md](../test-reliability.md)).

**Symptom.** Recording causes `EINTR` in a traced process and short pipe writes; its ARM64 code has never run. A local command can lose a descriptor, and early pids vary.

**Cause.** Go's `ForkExec` overwrites the descriptor after the highest one that it passes, if another goroutine has just closed lower ones. The kernel wakes a traced thread even for a signal that it ignores.

**Fix.** A supervisor's socket now lies above all inherited descriptors. Nobody has attempted the rest: a tracer would have to split a short `write` into two calls and add their results, a thread has only one tracer, and Go cannot choose a pid.

**Test.** `TestSupervisorInheritsEveryDescriptor` in `internal/exec/command`. `TestIgnoredSignalShortensNoWriteOfAnObservedCommand` there shows the short write, as an expected failure.

**Cost.** One listing of `/proc/self/fd` for each start of a supervisor; not measured.

**Narrowed, and wider in scope.** Every command is now traced and has a filter. On x86-64 the tracer completes `write` and `writev`. `send`, `sendmsg`, `MSG_WAITALL`, 32-bit programs and commands with breakpoints keep their short counts, and a program's own filter can miss calls: see [the review](../review-of-watched-commands.md).

**Writes are complete now,** also under breakpoints, across stops, and for `send` and `sendmsg`: see [interrupted-writes](../interrupted-writes.md). So are `MSG_WAITALL`, the other calls with a partial count, and those of 32-bit programs: `TestStopsAndYieldsShortenNoTransfer`. The limits on `strace --seccomp-bpf`, strict seccomp, ARM64 and early pids remain.

**One transfer stays short.** An ignored signal for a traced process wakes one thread, and another can dequeue it first, for example while it changes its signal mask. The woken thread then returns its partial count without any stop. A write of 4 MiB to a pipe was short in 27 of 30 runs on a node, and in none without a tracer. That is tier 1 for a program that ignores the count.

| Option | Result |
|---|---|
| At the stop for a signal, interrupt all other threads of the process | Tried. The write was still short in 3 of 30 runs, since the writer can return first. It also wakes every thread at each signal, including those in calls that cannot be continued. Not kept. |
| Stop at the exit of every call of a process with several threads | Not built. Two stops for each call can time out good tests. |
| Report large transfers through the filter | Not built. A filter cannot read the size of a vector, and local commands have none. |

`TestIgnoredSignalThatAnotherThreadDequeuesShortensNoWrite` (internal/exec/command) is allowed to fail.
