# From the last report to `stopped`

Figures are from 8 cores of a 32-core AMD EPYC whose other cores were busy. Old (14f93df) and new ran alternately.

## Problem

After the last report the coordinator merged all threads, encoded them and sent them, and the adapter decoded them. Only
then did it write `stopped`, which names none of them but the focus. That was 4 to 6 ms on Host and 15 ms on Fleet, and it grows with the threads.

## Options

| Option | Verdict |
|---|---|
| A packed encoding | Tried earlier (stop-latency.md): 0.8 ms. |
| Merge each report on arrival | Not built. Encoding and decoding, over half of the time in the profile, would remain, and pending counts need every receiver's counters. |
| Send each report's bytes on, and merge lazily in the adapter | Not built. The transfer remains, and every client would need the merge. |
| Send a summary first | Chosen. |

If every shard has reported every thread as stopped, the stop is complete whatever the thread table looks like. The cut check needs only
counters and envelopes, and the focus follows from the hits. So the coordinator checks the cut, sends the snapshot without threads, nodes and stacks, and lists the threads afterwards.
Both happen in one hold of the server's mutex, so the state machine has no new phase. A session's queue has its own mutex; otherwise its
sender would wait for the merge. The simulation checks that each summary equals its snapshot but for those three fields.

The adapter writes `stopped` from the summary, and defers every request but `disconnect` until the snapshot arrives. If the coordinator fails in
between, they wait for its successor. Partial stops, pauses without a hit and steps that end a thread have no summary. Neovim does not use it,
because it needs thread events before `stopped`.

## Result

`go test ./internal/stop/epoch -run '^$' -bench Stop`, from the last report's bytes to the client's decoded event, without a network. Medians in ms:

| | Old | New | New: further time to the threads |
|---|---|---|---|
| 4,000 threads, 300 shards | 6.7; 5.1; 4.7 | 0.73; 0.98; 0.71 | 4.7; 4.9; 4.3 |
| 40,000 threads, 1,000 shards | 39; 46; 39 | 3.1; 3.0; 3.2 | 42; 44; 41 |

`bench storms` at 1,000 to 2,000 messages a second, changed to print the time from the last report. The nodes had four cores, and the controllers and the client the other four.

| ms | Old | New |
|---|---|---|
| 4,000 threads, 60 nodes, about 200 stops: to `stopped`, p50 | 5.4; 5.5; 6.0 | 2.2; 1.7; 1.8 |
| The same, p99 | 10.5; 12.2; 14.9 | 7.1; 6.5; 7.9 |
| The same, to threads, stack and variables, p50 | 17; 17; 20 | 18; 16; 17 |
| 40,000 threads, 40 nodes, about 23 stops: to `stopped`, p50 | 47; 44; 45 | 2.0; 1.8; 2.0 |
| The same, to threads, stack and variables, p50 | 118; 112; 114 | 119; 116; 125 |

With 40,000 threads, one to three stops of each run were incomplete in both versions, with 1,000 threads on each node and ten nodes on each core.

**The work has moved, not gone.** The first stack appears no sooner, and neither does a step that is requested at once after the previous one, since that request waits for the threads.
`StopTiming.publish_ns` now ends at the summary.

I suspected that the remaining 1.8 ms was the sender waiting for the merge. Timestamps said no: the summary is queued at 0.4 ms, taken by the sender at 0.7,
decoded by the adapter at 1.3 and written at 1.5, while the merge ends at 1.5.

## What is left

Decoding and preparing all reports takes 7 ms of CPU time for the typical build and 52 ms for the large one, on all cores and as they arrive. Each report has two counters for
each shard, so that part is quadratic: 2 million counters and 16 MB for 1,000 shards. A node could send its term of the checksum in place of `sent`, but the exact scan needs `sent`.
A step still merges and sends every thread, although one node has changed.

## A failover right after `stopped`

Raft gets a stop's record 20 ms after `stopped`. An audit killed the coordinator in that time, 10 times. Each successor published the same hit under a new epoch,
and the session took that for a resume and a new stop. Deferred requests then failed with "the build is running", which was false (6 times), or with "epoch N is not open" (4 times).

| Option | Verdict |
|---|---|
| Save the record before `stopped` | Not built. It puts Raft and a disk on the path of every stop. |
| Let the successor accept any earlier epoch in a resume | Not built. Without a record it cannot know which hits the user has seen. |
| Compare hit ids in the client | My first plan, and too weak. A node without a hit may have run a step, which a repetition would run twice, and a pause has no hit. |
| Compare hit ids and a digest of the nodes' run counts in the client | Chosen. |

The client is the only party that has seen both stops. Summary and snapshot carry `run_digest`. Two complete stops with equal digests, of which the later has no new hit or pause,
are the same. A refused request fetches the present snapshot, compares, and repeats under the new epoch. It does not wait for the event stream, so it needs no ordering with the reconnection.
The adapter sends `allstop/revision` and no second `stopped`. A partial stop proves nothing, since an unconfirmed node may run; the error then names both epochs.

The same audit now has no refusal in 10 failovers, all of which renumbered. The digest's cost is below the noise of `-bench Stop` on 6 busy cores:
to `stopped`, 0.82, 0.70 and 0.91 ms without and 0.85, 0.84 and 0.79 ms with it for 4,000 threads; 3.5, 2.8 and 3.9 against 2.4, 4.2 and 2.3 ms for 40,000.

A successor without the record also omits the hit of a step. The stop is still the same, but `:summary` no longer names the step.

## A resume after an inspection

Inspections and commands have separate queues, so `continue` overtook an earlier `allstop/snapshot`, which then failed. One queue for both would let a query to a silent node hold
`continue` and `pause` for the 2 s until that node is unreachable. Instead a resume waits for the earlier inspections, with a timeout. A plain timeout would expire in every failover,
after which both would race again. So after 100 ms the adapter waits until a coordinator answers, and then 500 ms more. A resume with no inspection pending waits for nothing.

## A revision during an inspection

Message values come from the nodes, so a listing that waits for a dead node ends when the revision does, 2 s later. The command line already repeated it.
The adapter and the terminal passed the refusal on: for `allstop/snapshot`, which an audit found, and also for `:messages`, the `Messages` scope and `messages`.

| Option | Verdict |
|---|---|
| Let the coordinator continue the listing in the new revision | Not built. The client has the threads and pending counts of the old one, and may have received messages that the new one leaves out. |
| Fetch the newest snapshot and repeat the request | Chosen for the terminal, whose one goroutine cannot wait for its own events. In the adapter a response would precede `allstop/revision` and disagree with `threads`. |
| Wait for the session's event and repeat the request | Chosen for the adapter. It repeats after 1 s without an event, and never in a later stop. |

The regression test found two wrong answers. A `variablesReference` of a message was an index into the newest list, so after a revision it expanded
another message; such references now name their revision. And the `Command` scope of an unreachable thread was empty instead of an error.

## Details beyond the manual

**Messages without values.**

- If a node without threads fails, its pending messages beyond the stop's first 32 MiB are listed without values until a `refresh` after the recovery.

**The scope `Messages`.** If nodes without threads hold over 32 MiB of messages and one fails, its values can be `<unavailable: its node has failed>` until a `refresh` after the recovery; an unknown sender and sequence are 0.
