# Figures of earlier releases

These were in the manual, and precede 814fc310. Its setups are Host, Fleet and Pool.

## Cost of the fixes after d0559017

The two commits ran alternately, three times each, on the Host's hardware. Builds and suites used `cluster up --nodes 8 --slots 4`.

| Measure | Command | d0559017 | dbeb60b3 |
|---|---|---|---|
| Messages a second on 300 nodes | `bench messages --repeats 1` | 514,000–658,000 | 552,000–608,000 |
| Abseil's libraries, 183 edges, cold | `allstop ninja` | 8.0–9.0 s | 7.4–7.8 s |
| The same in a clean directory, from the cache | `allstop ninja` | 1.1–1.2 s | 1.4–1.5 s |
| Pixman's 33 tests, without recorded durations | `allstop test` | 9.3–10.1 s | 9.5–11.2 s |
| libarchive's 730 tests, without recorded durations | `allstop test` | 27–33 s | 17–23 s (bc83f78b) |

Both commits ran 119 edges on the pool, and then had 119 cache hits. The builds were checked by their exit codes only. All tests passed.

Pixman's tests ran on nodes with d0559017 and bc83f78b. Of libarchive's, d0559017 ran at most 2 on the client, and bc83f78b at least 698, mostly because they [may read a variable](../docs/tests.md) that nodes lack. That is faster on one host, but such a suite gains little from a pool.

## Real builds

On 200 machines, the previous release 0962a31 and commit 60f2a84 ran alternately, three times each. A cold build took 82–87 s and 30–31 s, and one edit 21–25 s and 1.4–2.6 s.

On 48 machines, a chain of seven archives took 1.3 s and one of 200 copies 5.0 s, against 0.7–1.1 s and 0.8 s under `ninja` (1f09bdf).

## Stops

Three minutes after a load, a node has its idle numbers of sockets and goroutines again, but not its idle memory. On one host, 12 nodes had 7 MB each at first, 49–64 MB under each of three runs of `bench pool`, and 26–31 MB after each (aa187253).

On half the Pool, with three controllers, mixed traffic of `--builds 20` for 105 s gave 69 / 174 ms at p50 / p99, and 0 of 1,303 stops were incomplete (c90acd74). The bare barrier took 43 / 122 ms; see [late reports](late-reports.md).
On Fleet, 575ed13 took 41–42 ms from a hit at p50, and 59–61 ms from `continue`, in runs that alternated with c90acd74.

## Other targets

These are three runs of 846e7f6 on Host, unless a row names another setup or commit.

| # | Measure | Command | Figure | Target |
|---|---|---|---|---|
| 4 | `stopped` to all 765 stacks, with 180 threads in `c++`, on 180 one-core machines, p50 / max | `bench pool --traffic native --builds 4 --threads-per-node 17 --compilers-per-node 4 --stacks 4000`, one run | 71 / 98 ms (6c5ad90) | Pool p99 1 s |
| 5 | 40 sessions listing without pause: slowest listing; another build's spawn and join, p99 | `bench overload --nodes 64 --duration 10s` | 614–764 ms; from 3–4 to 13 ms; no live node declared dead (bd535a6) | 1 s; at most double: missed |
| 7 | Delivery p99 | `bench storms` | 5 ms (0f592724); Fleet 42–58 ms (c90acd74) | Fleet 20 ms: missed |
| 7 | A request and its reply on an idle pool | `bench round-trips --nodes 16` | 1.0–1.2 ms (0f592724); 0.7–0.8 ms without routers (575ed13) | |
| 7 | Messages a second, in one build and in all | `bench messages`, `bench pool --traffic messages` | 592,000–735,000. The Pool passed 759,000 of 800,000 offered, and 1,379,000 of 1,600,000 (2a58126). | 200,000; Pool 800,000: only when more is offered |
| 8 | 4,000 threads running; spawns and joins; stop p50 after 60,000 have ended | `bench spawns` | 241–281 ms; 32,000–36,000 a second; 6 ms, as before. Fleet 481 ms (2a58126) | 0.5 s; 15,000; unchanged |
| 9 | Build time of a Starlark program against `ninja` on 8 cores, median | `bench ninja` | Lua 1.06, zstd 1.03 (575ed13) | 1.1 |
| 9 | Build time against max(critical path, CPU time / slots); cost of a false condition | `bench makespan --nodes 24 --slots 1 --jobs 800 --time-percent 5` | 1.13–1.29; between −9% and +9%, which is the noise (bd535a6). Fleet 1.55 (575ed13). 1,000 jobs on 150 machines: 1.43 alone, 2.5–2.6 beside another user's 40 builds of messages, and 6.6 beside the same user's (9621d1a) | Fleet 1.25: missed; 2% |
| 10 | Sync / fetch of 4 KB; 300 KB; 300 MB | `bench artifacts --nodes 8` | 1.5 / 0.5 ms; 3.3 / 1.7 ms; 390 / 358 ms, as medians. That is 51–58% of the limit for 300 MB, and at most 21% below. | 50%: missed below 300 MB |
| 10 | 6.4 MB to 300 commands on 299 nodes | `bench artifacts` | 1.6–1.7 s | 50%: missed |
| 12 | A blocked thread; a node; all controllers' growth for one build | `bench memory` | 26 KB; 142 MB on one node of the Pool after its load (2a58126); 52–59 MB (bd535a6) | 30 KB; 300 MB; 50 MB: missed |
| 12 | Memory of all nodes over a pause / a run of 30 minutes | `bench memory --nodes 8 --threads 400 --rate 2000` | 162–166 / 176–182 MB (575ed13) | Flat |
| 13 | Stop p50 / p99 of 40,000 threads on 1,000 nodes, which saturate the host | `bench storms --threads 40000 --max-nodes 1000 --storms 100 --snapshot-interval 15` | 103–123 / 830–2,200 ms, and one of three runs timed out (575ed13). No figure on real machines. | p99 150 ms: missed |
| 14 | Without a pool, against Ninja 1.11, on eight cores: libgit2 cold; unchanged; after one edit | Alternating runs of both tools | 0.97–1.08 times, median 1.04; 0.02 s; at most 0.03 s more (fd4cbed) | 1.05: missed in two of three runs; 0.1 s; 0.3 s more |
| 14 | The same for 30,000 / 110,000 short edges | `bench/ninja-graph ALLSTOP EDGE_COUNT` | 0.85 / 0.77–0.84 times; 0.05 / 0.12 s, against 0.46 / 1.7 s; 0.1 / 0.7 s less (fd4cbed) | 0.1 s: missed for 110,000 |
| 14 | CPU time that recording adds to a file of libgit2 on a warm node; that of the daemons for an empty edge | `go test -v -run RecordingCost ./test/userfiles -project DIR`, on three nodes | 24–30%; 17–20 ms (e851165) | 25%: missed in one of three runs; 15 ms: missed |
| 15 | Open an ended build of 4,000 threads, until an editor has the failed stack and its locals; write its dump | `bench replay --nodes 16 --repeats 3`, on six cores | 159–278 ms; 204–377 ms (0064e13) | 1 s |
| 15 | A step back after a million events, with its locals | The same | p50 1–4 ms, at most 18. The first takes 2.3–2.8 s if it follows the stop at once, and 3 ms after 5 s. (0064e13) | 50 ms: missed by an immediate first step |
| 15 | Elapsed time that recording adds: commands; only messages or only spawns | [Alternating runs](post-mortem.md#the-cost-of-ended-threads) on four nodes | None measurable; 4% (5f7932f) | 3%: missed by the latter |
| 15 | Merged native stacks of 600 frozen commands on 8 / 75 / 300 nodes, mean of five stops | `go test -run '^$' -bench Merged -benchtime 5x ./test/native` | 0.13 / 0.17 / 0.42 s, at most 0.44 s, in one run | 2 s |

At 575ed13, a workspace of 30,000 files of 4 KB uploaded in 13 s, and in 5 s when unchanged, to eight nodes on one disk
(`go test -run '^$' -bench Upload -benchtime 1x ./internal/store/workspace`).

## Test suites

`go test -v ./test/suites -run RealSuite -project DIR` divides each time by max(longest test, total time / slots). The target is 1.25. These are three runs of 5ef94b84, each on eight cores of the Host's hardware, with four nodes.

| Suite | Known durations | First run | `ctest` or `meson test` |
|---|---|---|---|
| libgit2 | 0.94–1.04 | 0.96–1.05 | 1.00 |
| Abseil | 0.94–1.02 | 1.18–1.31 | 1.08–1.10 |
| GLib | 1.01–1.12 | 1.31–1.36 | 1.18–1.22 |
| Mbed TLS | 1.11–1.32 | 1.25–1.37 | 1.11–1.14 |
| Pixman | 1.40–1.61 | 1.46–1.65 | 1.36–1.39 |
| libarchive | 1.61–1.87 | 1.79–2.14 | 1.03 |
| fmt, 0.1 s | 7.2–8.1 | 10.4–11.4 | 1.21–1.23 |

A run costs 0.1 s, and each file system call 20 µs. The [journal](test-runner.md#seven-suites-on-a-quiet-machine) discusses the misses. Verdicts were equal, except where Mbed TLS's tests race under `ctest -j8`.

## On a shared pool

The target is a p99 of 150 ms, with 99.9% of stops complete, and every attach within 1 s. Each row is one run of `bench pool --config FILE` with 40 builds and 40 debug sessions, at commit 2a58126, unless it says otherwise. Times are in milliseconds, and include the incomplete stops.
All builds had the right result, and no healthy node was declared dead.

| Traffic | p50 / p99 | Incomplete stops | Slowest attach |
|---|---|---|---|
| Mixed, for 60 s from a cold start | 81 / 208 | 4 of 1,413 | 1,325 |
| `--traffic messages`, for 60 s, beside a graph of 4,000 jobs | 77 / 202 | 5 of 1,477 | 740 |
| The same with `--load 2`, for 30 s | 92 / 224 | 0 of 732 | 1,067 |
| Mixed, while a machine is destroyed and the Raft leader is killed | 75 / 246 | 37 of 1,440, of which 35 lacked that machine | 771 |

The Pool meets the requirement, and misses the target, the share of complete stops and the time of an attach.

## The cost of a command at a4c98da1

`bench/command-cost ALLSTOP --files 800` runs the client and three servers on six cores of an idle Host. These are three alternating runs of each version, in ms of CPU time that a tool adds to each command. A trivial compilation itself takes 18–24 ms. All objects of Allstop equalled Ninja's.

| # | Measure | 814fc310 | a4c98da1 | Peer | Target |
|---|---|---|---|---|---|
| 28 | A trivial compilation on the pool | 41–52 | 27, 29, and 42 in a run that waited for its host | distcc 13–17 | 7, and half of the peer: missed |
| 28 | An empty test on the pool, beyond `ctest` | 16–23 | 17–22 | | 7: missed |
| 28 | A trivial Bazel action, without Bazel's server; on a busy Host (d7de4ab8) | | 42, beside 28 through Ninja | | 7: missed |
| 14 | A trivial compilation without a pool | None | 13–21 | | 5% of the build: missed |
| 14 | Seconds for the 800 files from a warm cache | 0.86–0.96 | 0.63–0.92 | `ccache` 0.60–0.86 | Half: missed |

libarchive's 262 objects, on a busy Host, took 1.18–1.31 times Ninja's CPU time on the pool, and 0.89–1.06 times with distcc (d7de4ab8). The [journal](command-cost.md) has the profile.

## One build on separate machines

| Setup | Commit | Command | Hit to `stopped`: p50 / p99 / max | `continue` to `stopped`, on one clock | Target p99 |
|---|---|---|---|---|---|
| Fleet, with four routers | c90acd74 | `bench storms --config FILE --compilers 600 --storms 80 --warmup-ms 4000` | 43–51 / – / 96–123 | 61–66 / – / 131–185 | 50: missed |
| 300 machines of the Pool, as busy as Fleet's; 1,000 storms | 2a58126 | `bench storms --config FILE --compilers 600` | 43 / 136 / 248 | 61 / 249 / 260 | 50: missed |

Rows with ranges are three runs, alternating between the two commits; 80 storms or fewer give no p99. One machine failed by itself during the run of 2a58126. In that run, 31 of 2,017 stops were incomplete, and 57 held only part of a storm. The other runs had neither.
