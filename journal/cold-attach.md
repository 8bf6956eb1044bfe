# An attach while 40 builds start

## Problem

On 600 machines the slowest attach of a cold start took 1,067 to 1,325 ms, and the limit is 1 s. **That is not shown to be fixed:** no later run had 600 machines.

## The trace

Temporary code logged each call of each adapter, and each Raft write. These are the slowest attaches of two runs of `bench pool`, in milliseconds. One 8-core machine was the client of all builds.

| Step | 40 small builds on 56 machines | 20 full builds on 300 machines |
|---|---|---|
| Starting the adapter (the run's median) | 207 | 41 |
| Connecting, and fetching the status and the program | 316 | 173 |
| Opening the stream, which waits for the audit record | 15 | 276 |
| In the adapter, between calls | 146 | 7 |
| `setBreakpoints` | 134 | 230 |
| The slowest attach, as the benchmark saw it | 824 | 752 |

There are two causes, and each run has one. The Pool has both, which would explain its 1.3 s.

**The client is saturated.** For each build the benchmark starts `run`, `wait`, `dap` and two watchdogs, which take about 180 ms of CPU time together. Forty builds thus fill eight cores for most of a second.
The profile is flat: a quarter is page faults, and a fifth is package initialization. Forty engineers have forty machines, but I did not repeat the run with several clients.

**The controllers are busy with the builds' starts.** While they send programs and shard tables to 300 nodes, a Raft write takes 49 ms at the median and up to 254, against 8 and 32 in the small run.
Each controller retransmitted 130 to 210 segments in that second. `setBreakpoints` waits for all nodes, for at most 250 ms.
The next step is to send a program once to each router instead of once to each node.

## Options

| Option | Result |
|---|---|
| **Find the coordinator without Raft** | Kept, for its gain during an election, below. Its gain for an attach was not timed apart. |
| Open the stream without waiting for the build's status | The trace promised 45 to 225 ms. In five alternating pairs, with 280 nodes on 56 machines, the slowest attach took 531 to 706 ms before and 589 to 791 ms after. Dropped. |
| Fewer collections in the client | `GOGC=off` saved 20 of the 93 ms of CPU time of `run`, and 3 ms of `wait`. Not built. |
| Load one program at a time on a node | A trace of five nodes on one core had five loads at once. With one node for each machine no late report showed this. Not built. |

## Pause and resume during an election

`allstop pause` was thought to be slow during an election because it waits for its audit record. In fact it had not even begun: a new client first asked some controller for the build's status, which is a linearizable read.

`LocateBuild` now names the coordinator of a running build from the state that the controller has applied. It does so only while that controller has heard from a majority in the last 500 ms, and the others replace
a coordinator after 2 s. A stale answer is no worse than the route that a long-lived client has cached.

The leader got `SIGSTOP` just before `allstop pause`, on a build of another controller with a debugger attached. Five runs each, at a load average of 190:

| | Until the debugger has `stopped` | Until the command returns |
|---|---|---|
| Before | 856 to 1,231 ms | 872 to 1,340 ms |
| After | 42 to 145 ms | 732 to 1,084 ms |

Three waits for Raft remain, and removing only one would not shorten either command:

- **The audit record.** Its request succeeds only once it is on a majority of the disks. A [copy in memory](debug-state-copies.md) would weaken that promise of 0962a31, to save a second after a failure of the leader.
- **The first stop of a build without a debugger** closes the gates at once, but is published only when Raft has reserved its epoch numbers.
- **`resume` first reads the open epoch,** and a stale answer could report a later stop as resumed. A majority's answer from the register could replace that read.
