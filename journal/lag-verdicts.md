# A node is blamed only for its own delay

**Problem.** On 480 machines without a fault, 50 healthy nodes were called lagging in 14 minutes, with 1,500 handovers, and stops stayed partial. The loss of a zone brought 82 verdicts and 3,900 handovers.
On one host, a large build, a delivery round or a thread that prints gave its node a verdict, and the move killed the commands of other builds ([false-lag](bugs/false-lag.md)).

**Cause.** All three sources of the verdict measured an effect, and none its cause.

| Source | What else it counted | Now |
|---|---|---|
| A late timer | The Go scheduler's queue in an agent that is busy with a recovery | It counts only if the agent has used less than a quarter of a core meanwhile. |
| Three missed stops | A large report, a delivery round, the coordinator's queue | They count only with three stalls of over 150 ms. A timer of 50 ms looks for those in the 10 s after a miss, so an idle node has no further timer. |
| The rank of a report's transit time | The wait for log lines, the size of the report, a recovery | Removed. Directives still go to the slowest nodes first, whose gain is still not measured. |

## What leaving a node gains by itself

64 nodes on a 32-core machine that ran nothing else, under `bench pool --traffic messages --builds 20 --load 0.1 --compilers-per-node 0 --threads-per-node 134 --stacks 5 --stop-interval 700ms`.
`SIGSTOP` made the stalls. Three alternating runs each; all results were right.

| Stalls | Version | Nodes left | Partial stops | p50 ms |
|---|---|---|---|---|
| One node, for 700 ms of every 2,200; 15 s | No verdicts | 0, 0, 0 | 68 of 396, 68 of 402, 67 of 404 | 15.6, 14.0, 12.5 |
| | Misses with stalls | 1, 1, 1 | 32 of 422, 40 of 439, 43 of 443 | 9.6, 10.2, 8.8 |
| All nodes at random, for 16% of the time, and three for 24%; 26 s | With the ranking | 0, 0, 0 | 15 of 750, 28 of 762, 21 of 763 | 38.2, 43.4, 40.4 |
| | Without | 0, 0, 0 | 28 of 773, 14 of 775, 55 of 756 | 39.4, 38.6, 41.6 |

The first mechanism gains, and stays. Its figures include the stops before the verdict, which needs one stall more than it did.
The second pair imitates the stolen time of the real machines, with stalls of 11 ms on average and a Pareto tail. The ranking never fired there, so the difference is that of the random stalls.
It does gain 10 ms of the median where [three nodes stall and no other does](slow-outliers.md), but on the real machines it moved 1,500 shards and did not remove the partial stops.

**On 480 machines**, the loss of a zone then brought one verdict and 35 handovers, in one run.

**What this rule misses.** A machine that was 2.5 times slower than the others caused most partial stops of two runs. Its core was full, so its agent was never stalled in this sense. [A second rule](saturated-nodes.md) covers that.

## Leaving without ending a command

| Option | Verdict |
|---|---|
| Wait for the commands as a drain does | Rejected by reasoning. A drain holds the shard's further commands, so one that runs for an hour would hold all others as long. It also gives up commands that a stop has frozen for 2 s. |
| An optional handover | Chosen. Commands start as before, until a moment at which the shard runs none. It is abandoned when the lag ends. |

The cost is that a shard whose commands always overlap stays. It gets no new threads, and those that wait for a slot can move.

## The load of a recovery

A later run still had [21 verdicts after the loss of a zone](bugs/recovery-counts-as-lag.md), from the second rule. The rejected options were not built.

| Option | Verdict |
|---|---|
| The coordinator reports no missed stop while its build recovers | Rejected. The load comes from all builds, and the first build to finish would blame the node for the others. |
| The controllers declare the pool overloaded while any shard recovers | Rejected. That arrives a heartbeat late, and in a large pool whose spot nodes come and go, it would excuse every node most of the time. |
| Each node discards what it measures during its own work for a recovery | Chosen. It needs no message. After the loss of a zone nearly every log gets a new backup, so nearly every node has such work. |

A node that is only a backup of the affected logs is not excused.
