# The output of a build

## Problem

`allstop run` showed thread counts and the lines of `print`. A compiler's warnings never appeared, a collected failure appeared only at the end, and a retry was
invisible. Nothing named a slow command, and a command in a queue looked like one that ran. On 600 machines a controller's packet rate is the bottleneck, so nodes could not be given more frames to send.

## Where the data goes

| Option | Verdict |
|---|---|
| Warnings as log lines | Not built. They would be exactly once, but each costs a frame and a write to Raft, keeps its thread from moving until it is saved, and breaks "one line for each `print`". |
| The coordinator derives progress from spans | Not built. It sends clients the fewest bytes, but adds work for each span to the loop that serves stops, and needs a second path for failovers and ended builds. |
| The client follows the trace | Chosen. The coordinator only forwards batches, and one `Monitor` serves `run`, `wait`, `ninja` and reconnects. |

The price was that spans bypassed the event log, [which they no longer do](logged-spans.md). With a node killed during 200 commands that each warn, 198 warnings appeared, none twice.

Before and after, alternately, on four local nodes with two slots each. The host was shared, with a load of up to 300 on 32 cores, so the wall times show only that no cost stands out of the noise.

| Build | Wall time before, s | After | Client CPU, s | Client memory, MiB |
|---|---|---|---|---|
| 100,000 empty threads | 5.1; 5.2; 5.5 | 5.0; 4.5; 5.1 | 0.2 to 0.5 | 27 to 63 |
| `examples/synthetic`, `units=500`, `cpu_ms=1` | 6.3; 5.7; 4.0 | 4.5; 4.9; 4.7 | 0.20 to 0.22 | 27 to 31 |

From a command's write to the client's stderr, 20 warnings took 253 to 431 ms, of which 250 ms is the batching of spans.

## The critical path

A record for each join and message would give the whole graph, but would grow with the messages. Only the last wait before a spawn, a command or a thread's end can have delayed it, so a thread keeps that one and
records it then. The record never causes a frame. The path so found is what determined the end, queues included.

For a Ninja build that path would follow `main`'s job limit through unrelated edges, so `allstop ninja` uses the manifest's graph with the durations from the trace. For libgit2 on six slots, the build took 34 s and
the path 14 s, of which one file took 13 s.

## What went wrong

- The first reader of the trace assumed that a saved segment holds the whole tail that it had seen. Batches also arrive during a save, so it indexed past the segment and crashed the controller, on 200 machines and with 100,000
  local threads. No small build had shown it. An end-to-end test across segments does not hit that window reliably, so a unit test fixes the order.
- A command of a dead node was hidden once its thread started elsewhere. But a thread that had ended in the node's last 250 ms starts nowhere, and two such commands stayed the "longest" for 26 s. The coordinator now records the loss of a node.
- An edge that discards a cache hit and then runs was counted as a hit.
- `join_thread` indented the whole failure that it quoted, the compiler's lines too. It now indents only the stack.
- The first 60 characters of a CMake edge's command line are nearly the same for all edges, so its row has only its name.

## The two critical paths

| Build | Critical path |
|---|---|
| A program | The commands that determined its end. The path leads back from the last thread, through the spawn, result or message for which each thread waited last. It can miss the commands before a thread that only forwards messages. |
| `allstop ninja` | The chain of dependencies in the manifest whose commands ran longest. `wait` has no manifest, and treats the build as a program. |
