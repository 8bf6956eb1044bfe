# Figures of earlier releases

These were in the manual until newer ones replaced them. Its setups are Host, Fleet and Pool.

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

## Stops

On half the Pool, with three controllers, mixed traffic of `--builds 20` for 105 s gave 69 / 174 ms at p50 / p99, and 0 of 1,303 stops were incomplete (c90acd74). The bare barrier took 43 / 122 ms; see [late reports](late-reports.md).
On Fleet, 575ed13 took 41–42 ms from a hit at p50, and 59–61 ms from `continue`, in runs that alternated with c90acd74.
