# A build of 65,000 commands

Target 22 asks for 65,000 commands, 6,500 at once, on 240 busy eight-core machines in three zones, beside 39 other debugged builds: stops within 150 ms at p99, and a build within 1.25 times its bound. **Such builds now end with the right sum, and both limits are missed.**

[A later entry](ninja-on-480-machines.md) has the Ninja form with short commands. In the runs below, each node still fetched each header on its own.

## The benchmark

`bench large` generates 650 libraries of 99 compilations and a link each, and one last link. A compilation is a script with a command line of 2 KB, which reads 50 of 5,000 headers in 60 directories, a few of them far more often than the rest.
It then sleeps or computes for a log-normal time. The last output is a sum over every source and every use of a header, which the benchmark checks. The same files are built as a Ninja graph with `--remote` programs, and as a build program with a thread for each command.

One host cannot run it: a command with its supervisor takes about 20 of 32,768 process ids, and tens of milliseconds of CPU time. The question for separate machines was what saturates with 240 nodes of 27 slots. Two layouts divide the target's load:

| Layout | Machines | Has the target's load on | Differs from the target |
|---|---|---|---|
| Wide | 24 of eight cores in three zones, each with ten agents of 27 slots; three controllers and a client of eight cores | The client and the coordinator: 240 nodes, 6,480 commands at once | Commands sleep, for 10 s at the median. A machine has ten times the handshakes, and freezes 270 commands. |
| Busy | Six of eight cores in three zones, each with one agent of 27 slots; three controllers of four cores and a client | Each node: 27 computing commands, and a fortieth of the graph | The client and the coordinator see 162 at once. |

The machines are virtual, with a round trip of 2 to 3 ms, and their hosts took up to 60% of the cores of some. Each figure is from one run.

## The roofline

The bound of the wide layout is total time / slots, 125 to 126 s, which needs 510 commands a second. A scheduler that does not know the durations cannot reach it, because one of the last commands to start takes nearly 60 s.
The order of the manifest takes 175 s without any overhead, which is 1.40 times the bound; the benchmark prints that time too. Only a build that starts its longest commands first can meet the target on this graph. `--history` therefore gives the Ninja build a generated log of an earlier one, whose durations differ by about 20%.

## What saturated

It was no hang. At e8326789 both forms went on steadily until a timeout of 110 s: the build program at the full rate, and the Ninja graph at 300 to 330 commands a second, of which none ended in the first 30 s.

| Cause | Evidence | Change | Its own gain |
|---|---|---|---|
| Each of a node's concurrent queries got the whole backlog of the relay | The coordinator used 2.6 cores in the first wave, half of that to compress responses | The relay remembers what it has sent to each node (d86937df) | In `TestNodeWithManySlotsGetsEachFactAFewTimes`, a node gets each fact 13.4 times instead of 243 |
| Concurrent queries in one directory got equal answers, and each was logged | The same | An answer is logged only if it has a new fact (d86937df) | 1.8 times instead of 13.4 |
| A command asked the client for the time of every directory on its paths | Later in the build, every waiting query on two nodes was such a one, and 1,483 waited in the coordinator | It asks only if a call ends at the directory, or writes below it (54f1737d) | A command that reads from 40 directories sends under 20 queries instead of 43. Answers take 2% of the client's CPU time instead of 22%. Known compilers never asked. |
| Every node connected to every other for workspace files. Slow handshakes looked like broken paths, and opened tunnels. | One controller carried about 9,600 tunnels and had no file descriptor left. The controllers logged 330 changes of health. | Tunnels get at most half of a controller's descriptors | `TestControllerBoundsItsTunnels`. A later run had about 3,000 on each controller, below the limit. |
| | | A node reads a workspace file from its own zone (1a9da376) | A third of the connections, by arithmetic. On the same machines, 814fc310 logged `too many open files` 1,898 times and this version never, with both changes. The build was no faster. |
| A sync examined all 1,024 artifacts of a batch after each node's answer | The upload of 70,000 files cost its controller 40 s of CPU time | It examines those of the answer (140104b8) | About 13 s, on other machines. A gain in the time of the upload was not shown. |

**A wrong guess:** the walk for new `.allstopignore` files before each job is not the limit. It takes 0.5 to 0.9 of a core, and never more than one, because jobs share a walk. The build reached 1,292 commands a second beside it.
It delays each job by up to two walks, which grows with the project: this one has about 1,400 directories. Watching them instead was not built, since inotify misses the changes that others make on a network file system.

`TestFirstWaveSendsFewQueries` had not shown the first two causes, because its nodes have two slots and all commands read the same files in the same order.

## Results

The version is 10320a40 with the five changes up to 5f5a0bdd. Rows with the same layout and form ran on the same machines. `Beside` means 39 builds of `bench pool --traffic messages --compilers-per-node 0`, each with a session, sized for the number of machines.
`Debugged` means a session that pauses the build and lists 50 stacks, every 2 or 3 s in the wide layout and every 0.7 s in the busy one. Those times include the pauses. Stops are p50 / p99 with partial ones as misses; with under 100 stops, p99 is the maximum.

| Layout | Form | Time | Times the bound | Stops, ms |
|---|---|---|---|---|
| Wide | Ninja, `--history` | 195.5 s; 64,322 commands after 160 s | 1.55 | |
| | The same at 814fc310 | Cut off at 170 s; 12,673 after 160 s | | |
| | Ninja, debugged, beside | Cut off at 330 s, with 64,989 | Over 2.6 | At least 16 of 99 were partial, 13 through one machine. The times were not printed. |
| | Build program | 202.2 s; 63,341 after 160 s | 1.61; 1.15 times the order of the manifest | |
| | The same at 814fc310 | Cut off at 170 s; 63,676 after 160 s | | |
| | Build program, debugged, beside | 328.2 s | 2.60 | 43 / a miss; 6 of 94 were partial |
| Busy | Ninja | 59.6 s | 1.32 | |
| | Build program | 54.0 s | 1.23 | |
| | Ninja, debugged | 96.9 s | 1.98 | 24 / 92; none of 96 was partial |
| | The same at 814fc310 | 113.6 s | 2.34 | 32 / 89; none of 109 |
| | Ninja, debugged, beside | 103.6 s | 2.17 | 27 / 123; none of 98 |

The bound of the busy layout is the commands' own CPU time / 48 cores. All 39 other builds were right each time. Their stops had a p99 of 145 and 154 ms in the wide layout, and 71 ms in the busy one.
An earlier attempt with a debugger and no other builds reached its timeouts of 240 and 250 s in both forms, the Ninja build with 64,987 of its threads spawned. Its clients' output was lost.

```sh
bench large --config client.json --forms ninja --history
bench large --config client.json --forms starlark --debug --stop-interval 3s
bench large --config client.json --forms ninja --busy --cores 48 --commands 1600 --command-ms 500 --debug --stop-interval 700ms
```

**What is extrapolated.** No run had 240 machines, computing commands at 6,500 at once, or real compilers. A stop waits for the slowest machine, so the busy layout's 92 to 123 ms on six are a lower bound for 240, and the target would probably be missed there.
The wide layout overstates the freeze: its last node needed up to 216 ms for that, against 87 ms in the busy one, while the coordinator sent all directives within 2 ms.

## The measured limits

- **Throughput is no longer one.** The build program runs at the bound's 510 commands a second. The client spends 6 to 8 ms of CPU time on an edge, of which the scheduler's one goroutine has under 1 ms.
- **The start.** A build program needs 8 to 14 s for the scan and the upload, and then about 10 s until all slots are busy. Every thread fetches its inputs at once, also those that will wait minutes for a slot.
- **The end of a Ninja build.** With `--history`, the last 27 edges took 25 s, and the longest compilation took 84 s although it sleeps for at most 60. The cause is unknown. The client spent another 9 s outside the build.
- **The end of a debugged build program** ([placement-1](bugs/placement-1.md)). Its last commands waited 238 s for a slot on one node, while most nodes were idle. This is the likely cause, from reading the code: a heartbeat counts a stopped build's slots as free, the coordinator still believes it after the resume and sends threads there, and a thread moves only once.
  A slot status from each node at the resume should correct that. On one overloaded host with 12 nodes, three runs showed no such tail, and no gain: 39, 43 and 56 s with it, and 44, 45 and 57 s without, on graphs that were 4 to 6 s longer. It was not committed.
- **The client's memory** reached 3,150 MiB resident in the wide Ninja build, and 1,880 MiB in the first fifth of it at 814fc310. A build program's client takes 150 to 210 MiB.

## Earlier: the memory of waiting edges

**The client's memory** was the edges that are ready and wait for a slot, which in such a graph are nearly all. The figures are from one run each with 500 slots, on a busy host, 25 to 45 s into the build.

| Version | Live heap without the ballast | Resident |
|---|---|---|
| Before | 456 MB | 1,088 MiB |
| A command is expanded when its job starts, and freed at its end | 325 MB | 849 MiB |

The rest is 2 KB of job state for each ready edge, the graph, and 700 bytes for each known path. Creating jobs only near their start would save 140 MB more, but the queue of an edge is chosen from its job, and a local edge must be seen at once.
