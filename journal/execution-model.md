# Execution model: safe points, frames and evaluation without a fork of Starlark

## Problem

A thread must stop within microseconds, trap at any statement, show its variables (also after it has
failed), evaluate a debugger's expressions without changing, and replay identically. `go.starlark.net`
has no debugger hooks, and a fork would have to be maintained for ever.

Figures: `go test -run xxx -bench . ./internal/language/interpreter`, Go 1.26.8, a 32-core AMD EPYC virtual
machine with a load average of 50 to 180 from other work. Runs of one binary differ twofold, so the
tables give the best and worst of 12 runs. They need repeating on an idle machine.

## What the interpreter really offers

Read from its source, at the version in `go.mod`:

- `OnMaxSteps` is checked before **every instruction**, not only at calls and loop back edges as the
  first plan assumed. That gives a poll every 500 instructions, and exact single-stepping for free.
- A frame's locals are set to nil by a deferred function before the error leaves the call, so no
  hook sees the variables of a failure.
- `DebugFrame.Local` returns a captured variable as an opaque cell. Reading it takes one `unsafe`
  conversion, which `TestFailureTrapsWithFramesAndLocals` covers.
- A predeclared name costs a map lookup on each use, and its `Truth` method does not know the thread.

## Safe points

The first plan proposed `if $armed: $trap()` with one predeclared flag for each statement. Flags are
shared by all threads, so stepping one thread would arm every statement for all of them, and the
memory accounting of [runaway-threads.md](runaway-threads.md) needs the thread in each hook. I did not
build that form. Instead each function begins with `$meter = $enter()`, and hooks are operators on that
local variable. The hook of a statement reads one atomic pointer for its site, the thread's step and
the stop flag; a breakpoint still slows only its own line.

| Hook of site 12, three alternating runs, ns for each iteration | Arithmetic | Calls |
|---|---|---|
| `$meter & 12`, through `starlark.Binary` (commit 1ba8ca9) | 317, 490, 603 | 607, 538, 546 |
| `$meter.12`, an attribute (chosen) | 541, 515, 462 | 486, 476, 452 |

The attribute saves an instruction and a pass through `Binary`, whose deferred calls were 14% of a
profile. It gained 11 to 20% on calls; on arithmetic the noise exceeded the difference.

All hooks together, ns for each iteration of a loop with one statement:

| Workload | No hooks | Hooks | With a false condition on the line |
|---|---|---|---|
| Arithmetic | 129 to 205 | 281 to 580 | 786 to 1,332 |
| A call | 133 to 217 | 288 to 533 | 837 to 1,205 |
| Building paths and argument lists | 3,968 to 5,130 | 5,186 to 7,151 | 4,475 to 8,913 |

A tight loop takes 2.2 times as long, and code typical of a build 1.3 times. That is far more than
the 18% of an early experiment, which had statement guards only: the rest buys the checks on
operators and the frames of failures. A build spends its time in commands, so I accepted it. A false
condition costs about 0.5 µs, because it is compiled once into a function of the variables it uses.

| Other costs | |
|---|---|
| `get_time_ms` through a host that returns at once, loop included | 0.37 to 0.44 µs |
| `receive_message` of a pair | 0.8 to 1.3 µs |
| `send_message` of a pair, with `get_current_thread` | 2.2 to 3.4 µs |
| A thread blocked three calls deep, without the node's share | 17.9 KB |
| The frames of 4,000 such threads | 0.6 to 1.1 ms |

A later profile of the loops with and without a false condition was flat: the interpreter's own loop
had 28% and no function of the hooks more than 3%, so I left them as they are.

## A short statement is atomic

A stop must not fall between `receive_message()` and the `append` of its result. The first rule yielded
at the second poll within one statement. But decoding a message polls every 32 KB, and the memory audit
polls too, so a message of about 64 KB could break it; the tests had small messages only. Now a poll yields only
after the statement has done 16,384 steps, or their equivalent of 1 MiB, and an audit that falls due in a
short statement waits for the next one. The bound is work and not time, so a loaded host cannot break it.

## Frames of a failure

The plan was to replay a failed thread up to the failing instruction. That would repeat all of its
computation, need step counts that breakpoints do not disturb, and not work for a failure that
depends on the heap. I did not build it. `$enter` copies the interpreter's frame by reflection; the copy
shares the array of locals, and Starlark runs no code while it unwinds. After a failure those copies
and the positions in the error are the stack. One mechanism serves `fail`, a missing key and an
exceeded limit, and a debugger may attach at any time before. Its cost is part of the row "A call";
I did not measure it alone. A function that refuses its arguments never reaches `$enter`, so its
frame is left out, and the caller is shown.

## Evaluation that changes nothing

Freezing the thread's values cannot be undone, and a deep copy for each condition costs the size of
the data. So every mutation passes a hook, which in an evaluation refuses containers that the
thread's variables can reach. That set is computed at the first mutation only, and a helper function
may still build its own lists.

One change needs no mutating operation: when the interpreter finds too many values to unpack, it
does not release its iterator. A watch on `[a for a, b in [items]]` would lock `items` for the rest
of the thread. Evaluations therefore unpack copies.

Evaluation is bounded by steps rather than time, so that two inspections give the same answer.

## Wrong guesses

- Binary hooks were first carried by `/`, which no value defines for a hook. But `Int / x` converts
  to float before it looks at `x`, so every product beyond 10<sup>308</sup> failed. `^` carries them now,
  and a differential test runs all hooked operators and methods with and without hooks.
- That test found that `set.difference()` and four similar methods panic without an argument.

## The rules as they are today

A thread of a lost node is replayed on another from the recorded results of its builtins. Results
of `math` functions whose last bits depend on the processor (`exp`, `log`, `pow`, `hypot`, `gamma`,
and the trigonometric and hyperbolic ones) are recorded too. In top-level code, every node uses the results
that the client computed at the submission.

| Breakpoint on | Stops |
|---|---|
| A line with several statements | Once, before the first |
| `if`, `elif`, `while` | Before each test of the condition |
| `for` | Once, before the loop. Steps return to the line after each iteration. |
| A continuation line | Before the statement that it belongs to |
| A top-level `def`, `else`, a comment, a docstring or a blank line | At the next statement of the function |
| A function, as `NAME` or `FILE:NAME` | Once in each call, before the first statement |
| Top-level code | Never; the breakpoint is unverified |

A step that leaves a function stops in the caller, on the line of the call. A lambda has no
statements, so steps pass over it.

A statement is short if it has less than about 16,000 instructions and 1 MiB of data. One operation on a value of several MiB, such as `json.decode`, finishes in the background while its thread is stopped, and the thread's variables can be read once it has.

## Details beyond the manual

**Addressing.** A thread's handle is its id and its shard, so the only routing table is the build's table of shards, which changes when the build grows or a node fails.

**Leases and moves.** A lease is a batch of unused thread ids, each with the shard in which that thread will run. Only a thread that has sent no message can move, and only once; it replays its history on the new node.
