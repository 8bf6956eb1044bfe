# Why 40 sessions slow another build's spawns on one host

Under `bench overload --nodes 64`, another build's spawn and join went from 2 to 8 ms at p99; it may at most double. I expected the 40 clients, which saturate the
cores that the nodes share, to be the cause. They are only part of it.

Each session continues its build, waits for the stop and lists all stacks. Temporary variants of the benchmark did only one of these. All ran on 8 cores of a shared
machine, for 8 s. The figures are the p99 in whole ms, idle → loaded:

| Load | Cores | Runs |
|---|---|---|
| Stops and listings | All shared | 5 → 11; 5 → 11 |
| Listings only | All shared | 5 → 9; 3 → 7 |
| Listings only | Clients on two of their own | 6 → 7; 5 → 5 |
| Stops only, about 20 a second | All shared | 6 → 12; 7 → 10 |
| Stops and listings | Clients on two of their own | 5 → 9; 5 → 11 |
| Stops and listings, 6 nodes | One for each node | 4 → 5; 4 → 8; 4 → 5 |
| Stops only, 6 nodes | One for each node | 4 → 6; 6 → 5; 4 → 5 |

The runs with 6 nodes had builds of 375 threads, which is the same number on each node. With both loads, each node answered about 55 stops a second, against about 20 before.

Listings reach no controller or node, and cost nothing once the clients have their own cores. A stop or a resume wakes all 64 node processes at once, and
on shared cores the probe's packets wait behind them. With a core for each node, as on real machines, the p99 at most doubled. A spawn
reaches the coordinator only once in 4,096, for a lease, so nothing in the controller was changed. The measurement on many real machines is still missing.
