# The test suite's time on two cores

## Problem

The README's `go test ./...` should take under eight minutes on two cores, in a new clone, with only the README's example in Go's build cache.
That allows 960 core-seconds. At 053e287 it took 1,224: 623 in user mode, 374 in the kernel and 227 idle.

All runs were as `nobody`, under `taskset`, on a 32-core virtual machine whose other cores had load averages of 100 to 600. That load alone changes the
processor time of a package by a third or more, so a difference of less than a minute between single runs means little.

## Where the time goes

`time` does not count detached daemons, so each test binary ran under a subreaper (`go test -exec`). `-debug-actiongraph` gave the tools' share, and `/proc/stat` the idle time.
One run after the first change below had:

| Part | Core-seconds |
|---|---|
| Compiling, vetting and linking 78 test binaries | 79, 39 and 60 |
| The simulation | 108, of which about 70 compile 452 packages for the patched runtime |
| All other tests | 623. Of 251 tests with real processes, six took over 10 s each when run alone. |
| Idle | 141 |

The profile is flat: apart from the idle loop, no function has 4% of the samples. Page faults have 12%.
The cores are idle because `go test` runs two packages at a time, and both may wait for a timeout.

## Changes

| Change | Effect | Suite |
|---|---|---|
| | | 612 s |
| The harness gets the binary from `go run -exec cp`, whose result Go caches, instead of linking it in each package. Four cluster tests run at a time, and more tests are parallel. | Idle time fell to 130 and 141 s | 542 and 531 s |
| Metrics are registered only by processes that serve them. The adapter's tests reuse clusters. `cluster down` polls only its own processes. | None that the noise lets me see: `test/dap` took 43 s of processor time before, and 33 to 47 s after. Other changes added tests meanwhile. | 610 s |
| Six tests became long, and nine more are parallel | About 140 core-seconds less work, and less idle time | 510 s |
| The simulation and seven load tests became long | About 120 less, at a load average of 600. One test waited 30 s for a timeout. | 468 s |
| Six more tests became long, and supervisors [count threads less often](command-limits.md) | Not measured separately | See below |

**Most of the gain comes from running fewer tests by default.** Those 20 tests are unchanged, and `.ci/run` runs them.
I first tried to keep the simulation, since it is the only default test with random faults. That would have made about 25 more tests long, most of them the only
tests of a fault with real processes.

Not built:

- `go test -p 4` in the README would fill the idle time, but would also put up to 16 clusters on two cores.
- Data directories in `/dev/shm` would avoid slow deletions on ext4, but a container has only 64 MB there.

## Ten runs

Each run is the README's two commands as `nobody`, in a new clone, on two cores, with an empty build cache and the modules already downloaded.
The example always succeeded, in 71 to 76 s. Two runs went at a time, and the host's load average at their ends was 39 to 402.

| Commit | `go test ./...` | Result |
|---|---|---|
| 1e478e7 | 435 and 435 s | Both passed |
| e346814 | 399 and 403 s | Both passed |
| bd535a6 | 595 s | `TestReleasedPoolOpensWhole` failed after a timeout of 180 s |
| bd535a6 | 446 s | `TestEachBuildIsChargedForItsOwnMemory` failed |
| c0f3a5a | 388 s | Passed |
| 0f97938 | 388, 385 and 391 s | All passed |

[test-reliability.md](test-reliability.md#two-failures-in-the-last-ten-runs) describes both failures. The tests of `.ci/run` ran as root on four or five cores:

| Command | Commit | Time | Failures |
|---|---|---|---|
| Long tests | 1d238c3 | 790 s | `TestDeadlockAmong300Commands`. I interrupted `test/operations`. |
| | 3cc118c | 1,057 s | The same test, and a congested pool |
| | 1e478e7 and 5448b59 | 796 and 998 s | The same test |
| Long tests of `test/` and `bench`, on eight cores | e7920b2 | About 6 minutes | `TestBuildsSucceedBesideNodeWithFullDisk`, `TestEndedBuildLeavesNoProcess` |
| `-race -parallel=32` | 77b7cc7 | 317 s | Three tests of `internal/control/consensus` |
| `-race` | 1e478e7, bd535a6 and e7920b2 | 196, 205 and 170 s | None |

## A quick set of the strongest tests

After the rewrite of `allstop ninja`, `go test ./...` used 1,437 s of processor time without the simulation (5496eff, at load averages of 130 to 370).
Of that, `test/ninjaparity` took 192 s, and 19 other directories with real processes 17 to 75 s each. Marking single tests as long, as above, would have needed
about a hundred more marks, and had already cost the default set its only test with random faults.

The choice is now by directory. The quick set has the unit tests, the whole simulation, `stops`, `recovery`, `programs`, and `ninjaparity` without a pool,
except for its random graphs. The other directories call `harness.RunLongTests`, and `.ci/run` runs them unchanged. The price is that
a change to the command line, the adapter or isolation is checked from outside only by `.ci/run`, or by naming tests with `-run`.

Each run is `nobody` on two cores in a new clone, with only the README's example in the build cache. Other work shared the host, at load averages of 60 to 190.

| Quick set | Time | Processor time | Result |
|---|---|---|---|
| With `dap` and `ninjapool` | 508 s | 827 s, of which the simulation 162 s | Passed |
| Without them, and without two slow unit tests (d1b5d27) | 421 s | 769 s | Passed. The load fell to 9 during the run. |
