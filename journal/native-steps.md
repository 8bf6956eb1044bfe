# Steps and logpoints in native code

**Problem** A native hit could be inspected but not stepped, logpoints were refused, and processes that reached a breakpoint together caused several stops.

**Rule** A native step is an ordinary step whose subject is one thread of a command. That command leaves the freeze, and its tracer holds all its other threads.

## Steps

| Question | Choice | Rejected |
|---|---|---|
| Leaving a line | Single steps within its row, and a trap after each call, with the stack pointer that tells recursion apart | Traps at all rows of the function: faster in a loop, but they miss tail calls and need other code for a step in. |
| Where the rules run | `stepper`, a goroutine with GDB's rules, which gives the tracer one `motion` at a time | A state machine on the tracer's thread, which may not wait for debug information. |
| Exceptions | A trap at the address that `_Unwind_SetIP` gets | GDB's probes. Debian's libraries have none, and GDB 13 there loses the step. |
| `longjmp` | Single steps from its entry to the indirect jump that raises the stack pointer | Decoding `jmp_buf`, which each C library encrypts differently. |
| A step that must wait | `/proc` shows the thread asleep in a call. It is read every 5 ms, so a shorter sleep may end without a resume. | A list of calls that can block, which would resume the build for each `write`. |
| On the client | It gets the directive to step, and the thread's node gets none. | |

`TestStopsAndStepsEqualThoseOfGDB` compares the line, the inlined depth and a checksum in memory after 150 random actions, with conditional breakpoints, for
12 generated programs from GCC and Clang without optimization. All are equal. It leaves out the steps that an exception or `longjmp` ends, which another test covers.
With `-O2` or `-Og`, 15 of 15 runs differed somewhere. Several statements then share one address, and GDB 13 often names another of them.

## Hits that come together

A freeze began at the first hit, and caught other processes just before their breakpoints. Now each thread of a process with a breakpoint first gets 1 ms of CPU time, for at most 50 ms,
and the freeze waits for the handlers of earlier hits. `bench storms --native` with 200 processes on 25 nodes, all on 8 shared cores at a load average of 250, had about
100 hits in the first stop without that, and 165 to 200 with it. With 16 processes on 4 nodes, 10 of 10 storms gave one stop, at p50 6 ms, and a step took 12 ms. No idle machine was measured.
The first version of the benchmark never saw a whole storm: two groups of processes fell into alternate intervals for good.

The fault suite's first run with `--native-hits` crashed a shell. A thread that stayed traced after its breakpoint was removed still counted as being at that trap, and jumped
there when the breakpoint returned. `TestBreakpointIsRemovedAtItsHitAndSetAgain` covers that.

## Logpoints

On a node, a message is a log line of the thread's shard. The client has no shard, and the memory of its processes must stay there. A stream on its local socket would lose the
order with stops, and the last messages. So the message goes through the coordinator, encrypted with a key in the user's cache directory. At first it was lost if the session had no connection just then; [native-review](native-review.md) has the fix.
A condition reveals memory bit by bit, so the client ignores the conditions and logpoints of other users.

| Row | End | Test |
|---|---|---|
| native-3 | Fixed: the client's answer to a probe has its counts, and no pass is counted before it. | `TestPassesOnTheClientCountAfterAFailover` |
| native-4 | Fixed: the debugger applies the prefix maps in the program, `build.ninja` and `compile_commands.json`. Matching any suffix would stop in other files. The frame still has no source text. | `TestPathOfTheEditorMatchesAfterAnAbsolutePrefixMap` |
