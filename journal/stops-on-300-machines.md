# Stops on 300 separate machines

## Question

On one host all nodes share their cores and a loopback, so neither the coordinator's packet rate nor a few slow machines show. With the Pool's load on each of 300 machines, how does a stop
compare with the bare barrier and with the release, and does moving threads off late nodes shorten it? The barrier grows with the number of machines, so a smaller pool does not answer this.

## Method

300 two-core virtual machines with four slots each, in 15 zones; three eight-core controllers, six four-core routers and an eight-core client. They talk through tunnels, with a round trip of 3 ms, and share their hosts with other tenants.
`bench pool --builds 20 --duration 60s --stop-interval 1s --barrier-addresses FILE --barrier-interval 500ms` ran the mixed traffic from a cold start of the pool. That is twice as many stops as by default.
The versions alternated on the same machines, beginning with 468e3635. Times are p50 / p99 in ms, and a partial stop is a miss. The clocks were not synchronized, so the times from a hit are left out.

| Commit | Stops: all / partial | Pause | `continue` | Bare barrier | Pause / barrier, p50 | Last report | `stopped` to the stacks | Builds right |
|---|---|---|---|---|---|---|---|---|
| 468e3635 | 1,111 / 12 | 84 / 306 | 110 / 464 | 84 / 159 | 1.0 | 64 / 210 | 53 / 202 | 19 of 20 |
| | 1,097 / 32 | 80 / miss | 122 / miss | 54 / 241 | 1.5 | 70 / 231 | 31 / 214 | 20 |
| | 1,095 / 54 | 73 / miss | 100 / miss | 54 / 165 | 1.3 | 65 / 264 | 25 / 288 | 20 |
| 814fc310 | 1,080 / 49 | 99 / miss | 127 / miss | 60 / 256 | 1.7 | 85 / 252 | 35 / 276 | 20 |
| | 1,242 / 6 | 70 / 228 | 97 / 267 | 51 / 168 | 1.4 | 62 / 185 | 32 / 124 | 20 |
| | 1,191 / 61 | 81 / miss | 108 / miss | 60 / 254 | 1.4 | 69 / 234 | 29 / 162 | 20 |

## Result of the first series

**Targets 19 and 20 are missed, and neither version is measurably faster.** 97.0% and 96.7% of the stops were complete. The bare barrier took about twice as long as in earlier series, and its own p99 was near the 230 ms after which a stop is partial.
Runs of one version differ more than the versions do.

- Moving threads off late nodes spreads the tail and does not shorten it: the most frequent last node had 42 to 71 stops instead of 74 to 151, and about 205 nodes took turns instead of 140. Its gain by itself was not measured here.
- The median report takes 22 to 30 ms, against 6 ms on [60 machines](zone-loss-on-machines.md). That matches the packet rate of the coordinator's interface, which the barrier shares.
- The last node needs 72 to 103 ms at p99 to park, in both versions. That is the largest part that is the product's own.

**One build failed because a stop crashed a command.** `yes`, blocked in a write to a full pipe, got `SIGSEGV`. The tracer had taken the number of a restarted call for its result.
152dd33e fixes that cause, which was reproduced with signals and not with stops. It did not recur in the next series.

## The second series, from the hit

The layout and the command were the same, with `--samples`, on other machines. Before each run every clock was stepped to the client's. By the next run a clock was off by 0.6 ms at the median, 3.3 at p99 and 5.9 at most.
The first hit is the earliest of about 150 clocks, so that error tends to lengthen a stop. The barrier has about 145 rounds in a run, so its p99 is rough, and it goes on for the 15 to 20 s in which the builds end.
A third of the stops are hits. The runs are in their order; times are p50 / p99 / maximum in ms. "New" is 28cc5db8, and "fixed" is its daemons with an adapter that has the change of b86435ca.

| Version | Stops: all / partial | Hit to `stopped` | `continue` to `stopped` | Pause | Hit to the merged stacks | Bare barrier |
|---|---|---|---|---|---|---|
| New | 1,307 / 0 | 49 / 147 / 197 | 61 / 157 / 210 | 41 / 111 | 62 / 163 | 29 / 79 |
| 814fc310 | 1,319 / 0 | 46 / 122 / 190 | 65 / 170 / 205 | 46 / 124 | 61 / 145 | 30 / 93 |
| New | 1,304 / 2 | 48 / 173 / miss | 59 / 146 / 212 | 44 / 129 | 62 / 191 | 36 / 112 |
| 814fc310 | 1,358 / 0 | 45 / 133 / 188 | 61 / 145 / 203 | 43 / 133 | 63 / 155 | 34 / 109 |
| New | 1,286 / 2 | 47 / 206 / 354 | 60 / 229 / 330 | 43 / 290 | 61 / 230 | 34 / 64 |
| 814fc310 | 1,283 / 0 | 46 / 214 / 321 | 58 / 364 / 566 | 44 / 211 | 62 / 260 | 33 / 85 |
| Fixed, beside native storms | 1,354 / 1 | 47 / 207 / miss | 60 / 218 / 445 | 42 / 192 | 60 / 233 | 32 / 105 |
| Fixed | 1,339 / 0 | 47 / 136 / 218 | 62 / 160 / 180 | 44 / 118 | 60 / 147 | 30 / 98 |
| 814fc310 | 1,384 / 0 | 42 / 119 / 157 | 54 / 134 / 151 | 38 / 104 | 55 / 140 | 28 / 110 |
| Fixed | 1,349 / 0 | 48 / 160 / 296 | 58 / 161 / 383 | 42 / 163 | 60 / 179 | 30 / 73 |
| **New and fixed** | 7,939 / 5 | 48 / 173 / miss | 60 / 192 / 445 | 43 / 155 | 61 / 194 | 29–36 / 64–112 |
| **814fc310** | 5,344 / 0 | 45 / 154 / 321 | 59 / 219 / 566 | 43 / 163 | 60 / 192 | 28–34 / 85–110 |

All 200 builds had the right result, and no node was listed as dead. The five partial stops showed 637 threads of healthy nodes as not stopped. The slowest complete stop from a hit took 354 ms.

- **Target 19 is missed,** except for its 99.9% of complete stops. A hit takes 1.3 to 1.7 times the barrier at the median, and 1.4 to 3.2 times at p99. [stop-phases](stop-phases.md) has the limit and the designs.
- **A stop is no faster than in 814fc310.** From a hit it is 2 to 3 ms slower at the median, and only the new version had partial stops. Its last node parked in 52 to 59 ms at p99, against 37 to 56. I did not trace these differences.
- **Target 20's 30 ms hold, counted from the stop's own p99:** the merged stacks take 21 ms more, and 11 to 26 in single runs. For 814fc310 it is 38, and 21 to 46. They do not hold from the p99 that target 19 asks for.
  Earlier figures also included the request for locals. With it, all stops take 71 / 228 ms, against 76 / 261.

**Native hits.** Beside one run, `bench storms --native --storms 100 --storm-interval-ms 300` stopped 200 processes in 40 / 105 / 113 ms, and showed the native stack after 88 / 154. No stop was partial, and three lacked one hit.

**A regression that only this size showed.** `continue` was answered after 616 ms at p99, against 60 for 814fc310. Two quick stops with 51 requests for stacks each counted as one listing of 100, which [prefetches](stop-roofline.md#listing-4000-stacks) all native frames.
The resume then waited for that. With b86435ca a listing ends with its stop, and the p99 is 45 ms. I expected the unwinding to explain the slower hits too, but they stayed as they were. A resume still waits for the prefetch of a long listing within one stop.

### Beside the first complete version

9aba816 lacks what `bench pool` needs, and has no routers. Its own `bench storms --storms 30 --compilers 600 --warmup-ms 2000 --steps 0 --listings 1` drove both versions alternately on the same machines, with one build. All results were right, and no stop was partial.

| | 9aba816 | Fixed |
|---|---|---|
| Hit to `stopped`, p50 | 48, 49, 38 | 45, 49, 33 |
| Its maximum | 77, 133, 65 | 88, 96, 159 |
| `continue` to `stopped`, p50 | 61, 69, 51 | 63, 64, 58 |
| Split storms of 30 | 7, 10, 2 | 0, 0, 0 |
| One pipelined listing of all stacks | 81, 92, 86 | 231, 252, 290 |

The stops are equally fast, and storms no longer split. Only the later version lists the native frames of the 600 commands.
