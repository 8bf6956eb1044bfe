# Leaving the slowest machines

**The verdict by rank [has been removed](lag-verdicts.md).** Only the order of directives remains.

**Problem** On 60 two-core machines with the Pool's load, the median report arrived after 5.5 ms and the last after 27 to 30. The same two to four machines were last in 30 to 50% of all stops,
one in 261 of 782. The last node spent 0.6 ms behind its gate at the median, so its delay came before it read the directive. None of them missed enough stops to count as [lagging](slow-nodes.md#leaving-a-slow-node).

**Rule** A node's transit time is the time to its report, less what that spent behind the gate. The slowest node in 32 is an outlier of a complete stop, if it is 10 ms behind the median.
A node that is an outlier in 10 of 64 stops lags, and its shards are handed over. Directives go to the nodes with the highest mean transit time first.

| Risk | Bound |
|---|---|
| All nodes are slow | Only a rank counts, and by chance a node has it in 2 of 64 stops. |
| Each move makes another node the slowest | Nodes hear of their rank only while less than one in 16 is impaired. |
| A node without threads has no stops, and would return at once | It lags for 2 minutes, and for twice as long each time, up to 32. A shard leaves at most three lagging nodes. |
| The build's own threads are slow | Their turns are behind the gate, and do not count. |
| The end of a broadcast is always late | Those nodes come first in the next ones. |
| One stall delays the stops of many builds | Notices within 100 ms count once. |
| Small pools | A build on fewer than 32 nodes ranks none. |

The cost is up to a sixteenth of the pool's capacity while debuggers stop large builds often, and a replay of the moved threads.

My first thresholds, the slowest node in 50 and 8 of 48 stops, found only one of two equally slow nodes among 48, since they shared the one rank.

## Measurements

Two of 48 local nodes were stopped for 30 ms of every 100, under `bench pool --traffic messages --builds 10 --load 0.01 --threads-per-node 60 --compilers-per-node 0 --stop-interval 1s --stacks 5 --duration 25s`.
The runs alternated, on 8 cores of a host whose load average varied between 75 and 120, so only the first two columns are reliable. All results were right.

| | Nodes that were left | Complete stops in which one of the two was last | p50 ms | Partial stops |
|---|---|---|---|---|
| Before | 0, 0, 0 | 55 of 185, 85 of 227, 175 of 298 | 52, 21, 17 | 22, 15, 0 |
| After | 2, 2, 2 | under 29 of 273, 34 of 298, 34 of 104 | 14, 8, 35 | 8, 0, 59 |

On a 32-core machine that ran nothing else, three of 64 nodes were stopped in the same way, under 20 builds with `--load 0.1 --threads-per-node 134 --duration 22s` and the default sessions.
One commit alternated with and without the ranking. The figures include the stops before and during the moves. No stop was partial, and all results were right.

| | Nodes that were left | p50 ms | p99 ms, of about 280 stops |
|---|---|---|---|
| Without | 0, 0, 0 | 24.8, 15.0, 20.2 | 72, 40, 57 |
| With | 3, 3, 3 | 9.7, 14.0, 7.0 | 39, 44, 34 |

The order of directives was not measured by itself. On one host a broadcast is too short for it to matter.

## An independent test

One of 35 local nodes was stopped for 40 ms of every 70, under 70 threads that exchanged messages, ran commands and called `continue_as`. Each row is one run, and each had the right result.

| Stops | Count, and partial ones | The node's two threads left | Passes, of 28,000 |
|---|---|---|---|
| Pauses, beside a logpoint | 285, 2 | At stop 20 | 28,000 messages |
| A breakpoint after a sleep | 1,491, 0 | At stop 39 | 28,000 hits |
| A breakpoint after `receive_message` | 400, 0 | Never | 28,000 hits |

No other thread moved, none was `lost`, and none returned. The runs were shorter than the penalty of 2 minutes, so its end was not tested. The last row probably had delivery rounds, after which no report is ranked.
