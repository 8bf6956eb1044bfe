# The traffic of a shared pool, and how to overload one cheaply

## The problem

At 575ed13 `bench pool` ran 40 copies of one typical build. Other traffic did worse on 600 machines: with 24 message-heavy builds 526 of 536
stops were incomplete, and with a mix 553 death verdicts were false. The benchmark could produce neither. It also suited machines that cost
by the second badly: it ran for a number of storms rather than a time, needed four client machines, and had message figures only for builds that ended.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How to time two versions | Only the given binary's `run`, `wait`, `kill`, `nodes` and `dap` | The client library, which speaks one version of the wire protocol |
| When a run ends | Sessions end by the wall clock and builds by the build clock, which is never ahead of it, so a build outlives its session | A count of stops: the worse the pool, the longer the run |
| Figures of a build that hangs | Receivers report every 2 s to one thread, which prints; the benchmark reads the log | The build's result, which a collapsed build never returns |
| What a session lists | All threads, 50 stacks, the merged stacks of all threads, and one thread's variables | All 4,000 stacks, which at 23 stops a second is 92,000 requests a second on one client. `bench overload` measures that. |
| An incomplete stop in a quantile | It ranks above every complete one | Its own latency. That is the stop's deadline, under 300 ms, so a pool that confirms nothing would meet the requirement. In the run below p99 is 236 ms by latency alone, and a miss. |
| Scaling to fewer machines | The load is given for each node, and the builds divide it | Only fewer builds, which gives too few stops; only smaller builds, which unloads the busiest receiver. `--builds` chooses between the two. |
| Dead nodes | Listings twice a second for names, and the controllers' counters for exact numbers | Listings alone see one controller at a time and can overlook a short verdict |

The rejected options were reasoned about, not built. Two thirds of the stops are timed on the client's clock alone: a pause, and a `continue` to a line
that is hit at once. The first hit of a breakpoint that is set in a running build needs the node's clock too, and has its own row.

The former scenario remains as `bench pool-storms`, because the Pool figures of 575ed13 were measured with it.

## Overload on one host

One run of the binary of 575ed13. The host has 32 cores and was shared, with a load average of 9 before the run and 16 after it. Fifty nodes each had 1.5 ms of every 10 ms
under cgroup v1, 7.5 cores in all; controllers and clients had no quota.

```sh
bench pool --allstop allstop-575ed13 --nodes 50 --node-cpu-percent 15 --builds 4 --traffic messages --threads-per-node 160 \
    --load 0.6 --compilers-per-node 0 --duration 25s --timeout 40s --stop-interval 1s
```

| Figure | Value |
|---|---|
| Right results | 4 of 4, after 29 s |
| Stops | 111, of which 4 were incomplete |
| To `stopped`, p50 / p99 / max | 114 / 236 / 237 ms; with incomplete stops as misses, p99 is a miss |
| To the listed stacks, p50 / p99 | 134 / 260 ms |
| Attach, p50 / max | 164 / 247 ms |
| Messages a second | 28,263 of 40,020 offered; 2,100 in the first 5 s and 34,600 in the last |
| Delivery, p50 / p99 | 48 / 340 ms |
| Unconfirmed | `node-14` twice, `node-29` and `node-39` once |
| Declared dead | None |

This shows late confirmations and lost throughput, in half a minute. It does not show the collapse: no node was declared dead, and 4% of the stops were incomplete
against 98% on machines. Loopback has no tunnel that costs the node's core for each packet, and 50 nodes need few links. There was no run of the same size without quotas,
so the host's own load has an unknown share in the latencies. A quota also stalls every thread of a node at once, so it cannot show a gain from the kernel's priorities as a slow core does.

## Checks of the benchmark itself

All against 575ed13, on eight nodes of the same shared host.

| Check | Result |
|---|---|
| Seven builds of full size, one of each kind: 4,005 threads, layers of 400 jobs, a link of 300 MB | All right. The client side used 10 s of CPU time for 88 stops, 13 attaches and 126 listings of the nodes. Even if all of that were for stops, 23 stops a second would need 2.6 cores. |
| `SIGSTOP` of one node under seven mixed builds | All right. The node was named in 25 of 29 incomplete stops and as the only dead one, and each controller counted one verdict. |
| `SIGSTOP` of all controllers | The figures appeared at `--timeout`, with three missing stops, and the process exited 10 s later. |

The last check found two defects. A session's error was recorded only after its adapter had exited, which it is slow to do without a pool, so the errors were not counted. And reading the
metrics used up the time for killing the builds. The error is now recorded first, and the two steps run at the same time.

A compile graph cannot withdraw commands that already wait for a slot, so it ends up to two layers after `--duration`. In the first check, with 8 slots for a load sized for 105 machines, that took 48 s.

## Profiles of daemons

Why an agent was late could only be inferred from kernel counters. `net/http/pprof` on the metrics listener would have been one line, but that listener has no authentication,
and a profile costs CPU time and shows what the process does. Letting the client dial the member would require users to reach nodes, and nodes to keep an audit log.
So a controller authorizes, audits and forwards the request, and a member answers controllers only. A member that does not answer is reported as `ABORTED`, because a client takes
`UNAVAILABLE` for a failure of the controller and repeats the request. Mutex sampling is on only during a recording.

## The kinds of profiles

| `--kind` | Shows | Open with |
|---|---|---|
| `cpu` | Where the process spent processor time during `--seconds`. Commands are other processes, and are not in it. | `go tool pprof` |
| `heap` | Live memory, and allocations since the start. It forces one garbage collection. | `go tool pprof` |
| `goroutine` | The stack of every goroutine | `go tool pprof` |
| `mutex` | Who made others wait for a lock, during `--seconds` and all earlier `mutex` recordings of the process | `go tool pprof` |
| `trace` | Scheduling, system calls and garbage collection during `--seconds`: why a goroutine ran late | `go tool trace` |

A recording lasts at most 300 s. A member records one profile of each kind at a time, and refuses a second with exit code 2.
If the member does not answer, the exit code is 3. If the forwarding controller fails, the recording starts again through another.
