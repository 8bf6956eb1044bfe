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

## Result

**Targets 19 and 20 are missed, and neither version is measurably faster.** 97.0% and 96.7% of the stops were complete. The bare barrier took about twice as long as in earlier series, and its own p99 was near the 230 ms after which a stop is partial.
Runs of one version differ more than the versions do.

- Moving threads off late nodes spreads the tail and does not shorten it: the most frequent last node had 42 to 71 stops instead of 74 to 151, and about 205 nodes took turns instead of 140. Its gain by itself was not measured here.
- The median report takes 22 to 30 ms, against 6 ms on [60 machines](zone-loss-on-machines.md). That matches the packet rate of the coordinator's interface, which the barrier shares.
- The last node needs 72 to 103 ms at p99 to park, in both versions. That is the largest part that is the product's own.

**One build failed because a stop crashed a command.** `yes`, blocked in a write to a full pipe, got `SIGSEGV`. The tracer had taken the number of a restarted call for its result.
152dd33e fixes that cause, which was reproduced with signals and not with stops. The series was not repeated with it.
