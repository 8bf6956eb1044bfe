# The client as a member of its build

## Problem

Only commands that Allstop understands may leave the user's machine. Every other Ninja edge must run in place, and still be a thread that a stop freezes.
The client is a poor member: a user suspends it, it has no backup, it may be behind a firewall, and the pool must not be able to run programs on it.

## Where the thread lives

These options were compared on paper, and only the last was built.

| Option | Verdict |
|---|---|
| The client is a node, and local threads are in a shard there | It would need a node's credentials, links to backups and routers, and would run Starlark from the pool. Ctrl-Z for 4 s would move the shard to a node, where the command cannot run. |
| A thread prints a request into the build's log, and the client answers through a new API | Each call waits up to 100 ms for a Raft write. |
| **The thread stays on its node and calls the client through the coordinator** | Chosen. Recovery, replay, variables and steps need no change. |

## Running a call once

My first identity for a call was the thread, the attempt and the offset in its history. That repeats after `continue_as`, and after a rewind to a lost output.
So a call begins with a record of its own, which raises a counter in the thread's image, and leaves the node after that record's commit. The record does three more things:

- A recovered thread is shown on the client before it has replayed up to the call.
- It passes breakpoints on its way there, since its command already runs.
- It never rewinds past the call for a lost output, which would have killed and repeated a local command.

The client keeps only the latest call of each thread, and a counter for a thread that has ended. It needs no acknowledgements: the next call or the thread's end releases the answer.
Deliveries can come in any order and number, so the coordinator's relay has no deduplication, keeps nothing for a successor, and stays outside the event loop.

A restart cancels the old call only after the restart is committed. Otherwise a recovered thread could wait for a call that the client has killed.
The thread does not wait for that cancellation, so with a suspended client the old command can run beside a stopped thread. Such a stop is never complete.

Payloads were bytes at first. Starlark cannot concatenate bytes, so they became values without handles.

## Stops

The client is an `epoch.Participant` without shards or hits, so the Promela model already covers it. A stop is incomplete without the client even if no thread is on it,
because it prints and installs files. Its directives and reports have their own TCP connection, since gRPC streams of one connection share its send buffer.
That makes splitting large payloads unnecessary there. A payload still travels whole on its node's bulk link, where up to 16 MiB can precede the log lines that a stop waits for.

## Suspended or dead

Silence cannot tell them apart, and gRPC's keepalive closes the connection of a suspended client after 50 s. So the coordinator looks at the order of events.
A connection that closes while the client is in contact means death, unless another opens within 30 s. Silence that comes first is allowed an hour.
The usual death is handled at once by the client's watchdog. 40 clients that were suspended for 45 to 103 s all returned and confirmed a stop.

## Shells

A shell through the pool would let a controller, or anybody with whom the build is shared, run programs on an engineer's machine. It goes through an abstract Unix socket instead.
Checking the peer's user id is not enough, because the sandboxed commands of a local cluster have the same one and share the network namespace. The PID namespace must match too.

## Measurements

Both ran once, on one controller and four nodes as processes of a shared 32-core host. `go test ./test/clientagent -run xxx -bench NAME -benchtime COUNTx` repeats them.

| Benchmark | Load average | Result |
|---|---|---|
| `Calls`: 100,000 threads, each with two calls of 1 KiB | 21 | 9,500 threads a second. The client took 0.21 ms of CPU time for each, and 55 MiB at most. |
| `Stop`: 200 pauses beside eight busy local commands and two threads that exchange 4 MiB calls | 110 | 31 ms at p50, 93 ms at p99, and no partial stop |

## What the simulation found

| Finding | Change |
|---|---|
| In 11 of 120 seeds the agent left its build after 2 s without a connection. Its own connections took the outage for a wrong address. | They inherit that the pool has been reached. |
| In 1 of 150, the coordinator accepted no new connection for 45 s, and the agent gave up after 30 s. | None. That is an explicit error, and the pool cannot tell such a client from a suspended one. The simulation now expects it. |
| With `--lasting "cut from some connections"`, calls waited 42 s in 1 of 32 seeds. The agent abandoned its stream, but gRPC opened the next one on the same stalled connection. | The agent drops its connections when it abandons a stream. |
| With `--lasting pause`, nobody could connect to anybody in 3 of 32 seeds. | A defect of the simulation: its processes shared the turnstiles of `transport`, and a paused one held them. |

After the first two, 10,000 schedules with 13,668 calls and 2,870 faults of clients passed. Each of five deliberately broken builds failed within 6 seeds of 60 schedules:
a report before the freeze (3 seeds), a report during an effect (4), a repeated call (6), a stop that ignores the client (1), and a new call after a recovery (2).

One real run remains unexplained. At a load average of 50 to 110, a stop after a suspension of 100 s never became complete, and 47 repetitions did not show it again.
Reading the code gave one cause that fits, and that is fixed: an abandoned stream could displace its replacement, which then got no directives. A shard that moved during that stop would look the same.

### A second search

I could not reproduce it. The simulation had never checked that a partial stop becomes complete, and its clients paused for 7 s at most.

| Attempt | Result |
|---|---|
| 24 real Ninja builds with remote and local edges, suspended for up to 103 s (14 of them for 98 s or more), and paused before, during or after that | All stops were complete within 1 s of the continuation, at load averages above 100. |
| 100 more, for up to 60 s, half of them without a cgroup, and suspended up to four more times while they reconnected | All within 1.7 s. |
| A new step of the simulation: a suspension of up to 2 minutes, further faults of the client, and then the stop must not lack the client alone | It never did, in about 1,500 suspensions. A coordinator that leaves the client unreachable fails in 4 of 4 seeds. |
| The same without the fix for displaced streams | Not found in 558 suspensions, so that cause stays unconfirmed. |

The first version of that step failed in 4 of 100 seeds for another reason. The client was suspended within about 100 ms after a reset of its connection, before it had opened another, and its build was cancelled after 30 s.
The coordinator sees the same when a client is killed, and the error is explicit, so the step now lets the client reconnect first.

Two designed cases remain that look like the report: a shard that moves during the stop, and [a late node that has spawned on an added shard](epoch-protocol.md). Either stays partial until the resume. High load favors both, and so does the burst of spawns from a client that has just continued.

## Details beyond the manual

**An unrecoverable shard.** If a shard of such a build cannot be recovered, the coordinator **retires** all its shards and starts `main` in a new one, and the client has its threads spawned again.
