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

`recv` with `MSG_WAITALL` is not continued: on a datagram socket that would join two messages, and the tracer does not know the type.

The tests are `TestIgnoredSignalShortensNoWriteUnderBreakpoints`, `TestStopShortensNoWrite` and `TestWriteOfAWatchedCommandEndsAsWithoutATracer`.

## A restart looks like one written byte

The review missed a defect, which the interruption before each thaw then exposed: on 300 saturated machines, a stop crashed one `yes` of about 8,000 at a full pipe.
To restart a call, the kernel moves the thread back to its instruction and puts the number of the call in the result register. The thread can stop again before it runs, and the number of `write` is 1.
The tracer took that for a count, and jumped two more bytes back. It now recognizes that state by `rcx`, which holds the end of the instruction.

1,000 stops of 30 blocked writers did not reproduce it, but those had a breakpoint, under which the jump goes elsewhere. Without one, ignored signals crashed the writer in 10 of 10 runs before the fix and in none after: `TestSignalDuringTheRestartOfAWriteChangesNothing`.
