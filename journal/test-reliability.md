# Reliability of the test suite

## Problem

`go test ./...` runs one package for each core, and most packages start parallel tests or clusters of real
processes. The first complete `.ci/run` (be9db40) failed in three of its eight steps. All runs below shared a
32-core host with other work, at load averages of 30 to 150, so the times are upper bounds.

## Failures and their causes

| Failure | Cause | Change |
|---|---|---|
| `lint_scripts`, always | buildifier cannot parse `b"..."` | The check substitutes a raw string, as it substitutes `if` for `while` |
| `TestStorms`: 8 epochs for 5 storms, with hits 200, 199, 1, 199, 1, 198, 2, 200 | The program called `sleep_ms(deadline - get_time_ms())`. A thread that is descheduled between the two calls wakes late, so its hit is not concurrent | `sleep_until_ms(deadline)`, with the same assertions. Six runs under load then had 30 of 30 such storms in one epoch |
| `TestFetchWaitsForRestartingPool` with `-race`: the fetch did not wait | The test crashed the three predicted replicas, but a slow sync hedges to a fourth node | The test puts the content on exactly the predicted replicas |
| `TestReadersOfOneArtifactFormTree` with `-race`: the producer served a late reader | The test took 10.4 s beside the package's parallel tests. A reader falls back to the producer after a stall of 1 s, and the tree expires after 10 s | The test is not parallel, and takes about 1 s |

The last three causes come from reading the code. Each failure occurred once, and not again after its change.

## Load and timeouts

- `.ci/run` tests three packages at a time. The README's command keeps Go's default.
- On two cores `test/operations` took 368 s of its 600 s, of which 114 s compiled a static binary with an empty
  cache. The installation tests now have their own package.
- A file lock that serializes the cluster packages was considered and not built. Their times add up to about 14
  minutes, and `go test` counts the wait for a lock towards the limit after which it kills a package.
- `test/e2e` took 386 to 429 s of 600 s on two cores, and is now three packages. In one `go test ./...` of 0bffca2 on two cores,
  `stops` took 168 s, `programs` 135 s and `recovery` 52 s. The longest package was `test/operations`, with 277 s.

## Runs of `go test ./...`

| User and cores | Commit | Runs | Result | Time |
|---|---|---|---|---|
| root, 22 cores | be9db40 | 1 | `TestStorms` failed | 338 s |
| nobody, 2 cores, empty caches before the README's example (141 s) | be9db40 | 1 | Passed | 960 s |
| root, 16 or 18 cores; two runs with `GOMAXPROCS=32` | 14f2ea8 to be6c71b | 5 | Passed | 214 to 349 s |
| root, 16 cores, in `.ci/run` | b553578 | 1 | Passed | 412 s |
| root, 2 cores | b553578 | 1 | Passed | 986 s |
| nobody, 2 cores | b553578 | 2 | Passed | 978 and 1,108 s |

No run had all 32 cores. After the changes, `go test -race ./internal/...` passed in three of three runs.

## A complete `.ci/run`

In a fresh clone of b553578, on 16 cores, with its tools already installed, every step passed:

| Step | Seconds |
|---|---|
| `check_generated` | 12 |
| `lint_go` | 81 |
| `lint_scripts` | 46 |
| `cross_compile` | 158 |
| `test_go` | 412 |
| `test_race` | 131 |
| `check_models` | 310 |
| `test_clients` | 105 |

## Ten suites at once (4c7e194)

To fit ten runs of `go test ./...` into a quarter of an hour, I ran them together on one machine and one disk: nine on three cores each, and one on two cores as
another user in a new clone. The load average passed 200. **Four passed and six failed.** No test was changed, and the causes are not fixed.

| Test | Runs | Failure |
|---|---|---|
| `TestTrafficUnderFaults` | 3 | Twice a coordinator failover that the test had not caused replaced a partial stop, so `continue` was refused. Once a partial stop listed 44 of 55 threads. |
| `TestTutorial` | 3 | In the run that I read, a stop had unconfirmed threads, so its text differed. |
| `TestAutomaticResume` | 2 | One audit record was missing after the coordinator was killed. In the other run the first stop that the client saw was already the second. |
| `TestCongestedStorms` | 1, and a later one beside the last of these | 5 storms took 8 epochs. On two cores of the idle machine it then passed 8 of 8. |
| `TestRestartFrame` | 1 | The test indexed an empty list. |

I suspect stalls of the shared disk, which delay Raft's `fsync`, but did not confirm that. Failovers without a fault were also seen in two overloaded starts of 300 nodes, so that is the
first thing to examine. Alone on 32 cores, the whole of `.ci/run` passed on 7b73577.
