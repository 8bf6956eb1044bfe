# A debugger shortens no write

**Problem** A blocking `write` returns early when its thread is woken, which the kernel does for an ignored signal of a traced thread, for `PTRACE_INTERRUPT` and for a cgroup freeze.
The tracer wrote the rest only for `write` and `writev`, and only in a command without breakpoints that was not being stopped. Under a breakpoint, 96 of 512 KiB arrived.

**Rule** Whenever a traced thread resumes from a call that only Allstop has shortened, it first makes another call for the rest.

An independent model reviewed the earlier code, and found these defects by reading. The first four have tests.

| Defect | Fix |
|---|---|
| A thread under breakpoints kept its short count | The call uses an instruction in the vDSO's padding, because the thread's own can have a trap, as in `syscall()` |
| A stop during the second call ended the write | The exit of that call is resumed like an interruption. A call that is entered during a stop is skipped, and repeated at the resume. |
| The cgroup freezer causes no ptrace stop, so every stop shortened writes | Each traced thread is interrupted before the thaw, which also restarts `epoll_wait` |
| `send` and `sendmsg` were not continued | `sendto`, since the address and ancillary data leave with the first bytes |
| A stack could be read with the registers of the second call | The tracer handles that stop first |
| The second call on a socket could raise `SIGPIPE`, and on a file at its size limit `SIGXFSZ`, which the first would not | `MSG_NOSIGNAL`; files are left alone, since no signal interrupts their writes |
| A vector's length was not checked, and `getpid` through `int 0x80` has the number of `writev` | It is checked |

The tests are `TestIgnoredSignalShortensNoWriteUnderBreakpoints`, `TestStopShortensNoWrite` and `TestWriteOfAWatchedCommandEndsAsWithoutATracer`.

## A restart looks like one written byte

The review missed a defect, which the interruption before each thaw then exposed: on 300 saturated machines, a stop crashed one `yes` of about 8,000 at a full pipe.
To restart a call, the kernel moves the thread back to its instruction and puts the number of the call in the result register. The thread can stop again before it runs, and the number of `write` is 1.
The tracer took that for a count, and jumped two more bytes back. It now recognizes that state by `rcx`, which holds the end of the instruction.

1,000 stops of 30 blocked writers did not reproduce it, but those had a breakpoint, under which the jump goes elsewhere. Without one, ignored signals crashed the writer in 10 of 10 runs before the fix and in none after: `TestSignalDuringTheRestartOfAWriteChangesNothing`.

## Every call with a partial count

A tester showed that a pause shortens `dd if=/dev/zero`. The list below comes from the places where the kernel returns a count after `signal_pending`, as a model recalls them; the test makes the calls of each continued row, except `pwrite`.

| Call | Where it is cut | Continuation |
|---|---|---|
| `write`, `writev`, `pwrite*`, `send*` | Pipes, sockets, character devices | `write` or `sendto`, one buffer at a time |
| `read`, `readv`, `pread*` | `/dev/zero`, `full`, `random`, `urandom`; a terminal below `VMIN`; a socket below `SO_RCVLOWAT` | `read` or `recvfrom`, up to that minimum |
| `recv*` with `MSG_WAITALL` | Streams | `recvfrom`; with `MSG_PEEK` the whole call again. `pidfd_getfd` gives the socket's type. |
| `sendmmsg`, `recvmmsg` | Between messages, and within the last sent one | The rest of that message, and then the same call |
| `sendfile`, `copy_file_range`, `splice` | Between pipe buffers, also from file to file | The same call with a smaller size |
| `getrandom`, `getdents*` | Between pages or entries | The same call for the rest of the buffer. Not for [a listing that the agent answers](bugs/listing-hangs-test-on-node.md). |
| The forms that `docs/commands.md` lists; a socket error that a continuation has consumed | | None. The run is not cached. |
| `io_getevents`, `io_uring_enter` | In their waits | None. A node refuses both, and no run on the client is cached. |

The calls of i386, including `socketcall`, use the same plans.

The rule had three more holes, which had nothing to do with the call:

- A thread without a watch, as on the client with `ALLSTOP_TRACE_CRASHES=0`, was detached at the thaw. It now stays traced until its transfer has ended, and its `EINTR` is undone too.
- The cgroup freezer and `SIGSTOP` wake untraced threads. `/proc/TID/syscall` shows which of them may be in a transfer, and only those are seized before the thaw. If that fails, the run is not cached.
- The stop at the exit of a call replaces a pending `PTRACE_INTERRUPT`, so a command that stops at each call never had the stop that began a continuation. The tracer now records its interruptions.

| Option | Verdict |
|---|---|
| Try a continuation at the exit of every traced call | Needs no record, but adds a `stat` to each short `read`, and doubles the timeout of a socket. Not built. |
| Run every frozen command again | A pause would restart a link of ten minutes. Not built. |
| **Continue after a recorded interruption or a signal** | Chosen |

Two wrong guesses failed the test. A thread that is traced only for its continuation also gets ignored signals, and was detached before their stop. And the ABI that `PTRACE_GET_SYSCALL_INFO` reports is x86-64 again once an i386 thread has been in user mode, so the instruction now tells it.

One case stays unseen: an ignored signal for a process wakes one thread, and another takes it first. The first then has no stop. [K13](bugs/K13.md) has its test and an attempt.

The test is `TestStopsAndYieldsShortenNoTransfer`.

**Cost.** `BenchmarkFreeze` with one busy command gave these medians in ms, alternating, on four cores of a host with a load average of 190 to 290. The noise exceeds any difference.

| Freezer | Before | After |
|---|---|---|
| cgroup | 1.46, 1.96, 1.43 | 1.98, 1.41, 1.16 |
| signal | 3.14, 3.55, 3.31 | 4.21, 3.22, 2.57 |
