# Running a thread backwards

## Problem

A step back should take 50 ms after a million events. Running the thread again to the previous statement is always right, but a rerun of a million
calls and 2.5 million statements takes 3.3 s (`BenchmarkMillionEvents`). Reading the history is 28% of that, and the rest is the interpreter, so no tuning gains a factor of 66.

## Options

Only the last one was built. The figures of the others are estimates from that rerun.

| Option | Why not |
|---|---|
| Checkpoints, as rr has | The state of `go.starlark.net` is a Go stack, and Go can fork neither a goroutine nor a process. It would need an interpreter of our own. |
| Several reruns parked at earlier statements | Each serves once, and its replacement costs a whole rerun, so a held key outruns any number of them. Each has its own copy of the values. |
| Deep copies of the frames at the last statements | The benchmark's thread holds a dict and a list of 500,000 elements, which would be copied for each statement. Closures cannot be copied. |
| An undo log on the node, during the build | It would make the first step fast too, but every build would pay for it at every statement. |
| **One rerun, which keeps an undo log for its last 30,000 statements** | Chosen. |

`interpreter/guard` already has a hook at every mutation, to keep a debugger's expressions pure. In a rerun each hook also saves what it is about to change, as a swap that both undoes and redoes.
Each statement saves its frames' locals. The rerun then ends, and its values are moved back and forth in place, so aliases, closures and bound methods need no code, and
queries and conditions run unchanged. No goroutine stays behind.

A step inside the window takes 43 µs with its locals, and 1–2 ms through the adapter. The first one in a live stop paid for the rerun, 3.2–3.5 s; [see below](#the-first-step). In a cut the
first variables pay instead.

Appends, assignments and insertions of keys save one element. A removal saves the whole dict or set, because inserting a key again does not restore the order. The window has a budget of 2 million elements.
When that is spent, the same rerun drops its log and starts a shorter one closer to the target. A loop that pops from a dict of 150,000 entries so took 3.7 s for 40 steps.

## The first step

A rerun in the background at every stop was first rejected, because it downloads histories that nobody asked for. It is now done within limits: only for the focus thread, only once a stop has lasted
a second, and only up to 20 s, 64 MiB of downloads and 512 MiB of heap. A step back that comes meanwhile joins the rerun, and lifts the limits.

`bench replay --nodes 16`, three runs on six cores of a shared host, in ms:

| | Times |
|---|---|
| First step back, at once | 2,847; 2,494; 2,312 |
| First step back, 5 s into the stop | 3.1; 2.1; 2.4 |
| p99 of the stack and locals during those 5 s | 8.3; 3.0; 2.5 |
| First locals of an ended build | 3,243; 2,613; 2,515 |

So the goal is met after about 4 s in a stop, and is still missed by an earlier step, and by one in another thread.

Decoding the history on a second goroutine gained nothing over decoding in the interpreter's goroutine into one reused message (3d63ded). `BenchmarkMillionEvents/rerun` takes 2.45; 2.42; 2.38 s
with the goroutine, and 2.51; 2.65; 2.25 s without. The latter allocates 942 MB instead of 1,126, and is less code.

## What the tests found

`TestEveryPositionEqualsTheOriginal` steps through a program that uses every kind of mutation, and compares each state with replay, in random order and with three window sizes.
It showed a captured variable one statement too new: its swap came before the statement's mark instead of after it.

Three more cases came from reading the interpreter, and are in that program:

- `table[f()] = x` evaluates its target before the statements of `f`, so the log must save at the store, and wrap targets even before the window begins.
- A failure for too many values to unpack leaks an iterator, which would make the undo of that dict fail silently.
- `[table.pop(key) for key in keys]` would save the dict once for each key. A container is now saved whole at most once in a statement.

## In the debugger

A move through the past yields a `Stop` that is derived from the present one, and the session announces it with the two events of an ordinary step. The adapter and the terminal so needed
only their new commands. Going back in all threads at once would need an order of events across nodes, which nothing records. The messages are that order where it matters, and `sender` follows them.

A message names its sender and sequence, but the sender's history has no sequences, and `continue_as` drops its start. So the send is found by counting back from the sender's last sequence,
through the steps that a restarted thread has yet to repeat. The stop is at the statement that contains the call, not at the last statement before it, which in `send_message(to, f(x))` is inside `f`.

## The window as it is today

Once a live stop has lasted a second, the debugger starts that run in the background for the thread that the stop selects, so a later first step back is immediate. It gives up after 20 s, 64 MiB of downloads or 512 MiB of memory, and a step back then starts again.

The debugger keeps fewer statements if each of them removes from a large dict or set, or shifts a long list. With 150,000 entries, a step took 90 ms on average at commit 5f7932f.

A thread that is waiting or has failed is inside a statement, so its first step back goes to the start of that statement. Stepping a thread that is in the present runs it for real, and returns the others to the present.
