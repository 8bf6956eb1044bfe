# Running the tests of CMake and Meson

## Problem

Tests are what hangs and crashes, and they reached neither the pool nor the debugger. `ninja test` is one console edge, in which `ctest` runs them all on the client.

## Who orders the tests

| Option | Result |
|---|---|
| Run `ctest -R NAME` or `meson test NAME` in each thread | Not built. The verdicts would be exact for free. But each run parses the whole list, fixtures would run once for each test, and the tool's own timeout would kill the evidence. |
| Generate a Ninja graph, with a pool for each lock | Not built. An edge is in one pool, and a test can have several locks. A failed test must also not keep the cleanup of its fixture from running. |
| A scheduler of its own, above the executor that Ninja edges use | Chosen. It has about 200 lines, and a property test checks it in virtual time. |

## What the listings lack

`ctest --show-only=json-v1` has every property, and its `DEPENDS` already includes the order that fixtures imply. Passing `-R` on to it also adds the fixtures of the matches.

The guess was that `meson introspect --tests` is as complete. Meson 1.0 leaves out `should_fail` and the default test setup, with its variables, its factor on timeouts and its excluded suites. It also applies
`prepend` to an empty environment, so a test that extends `PATH` would lose the rest. A short script under `meson runpython` reads those from Meson's own files. That is a private interface, so the two lists are
compared by name, and a difference is an error.

## Verdicts

`test/suites` runs 31 CTest tests and 14 Meson tests under their own tool and under `allstop test`, and compares the verdicts. These rules are easy to get wrong:

- `WILL_FAIL` does not cover a crash, but covers `exit 139`. A node must therefore report the signal apart from the exit code. Meson's `should_fail` covers both, and not the code 99.
- `PASS_REGULAR_EXPRESSION` replaces the exit code, and CMake's dot matches a line end, while its braces are literal.

`--timeout` could have been a bound on every test. It is the default for tests without their own, as in `ctest`, because a bound would fail a test that its author knows to be slow.

## The first real suites

All figures come from a local cluster on 10 cores (`taskset`) of a 32-core virtual machine on which others ran CI, under an account other than root, and with only loopback.
The load average is given with each time. It was never below 60, so only neighbouring runs compare. Nothing ran on real machines.
The bound is max(longest test, total time / 10), from the nearest run of `ctest -j10` or `meson test --num-processes 10`. The goal is 1.25 times that.

| `allstop test -C BUILD` | Load | Reference tool | Bound | Allstop | Ratio |
|---|---|---|---|---|---|
| GLib 2.74.6, 336 tests, known durations | 66 to 95 | 46.4, 46.2 s | 36.1, 36.9 s | 43.4, 40.9, 40.8 s | 1.20, 1.11, 1.11 |
| The same, first run | 68 to 82 | 46.2 s | 36.9 s | 52.3 s | **1.42** |
| libgit2 1.5.1, `-R '^(offline\|invasive\|util)$'`, at the same time as `ctest` | 104 to 290 | 195.8 s | 195.7 s | 209.0 s | 1.07 |
| fmt 9.1, 20 tests, known durations | 190 | 0.12 to 0.13 s | 0.10 s | 0.88, 0.84, 0.71 s | **7 to 9** |
| The same, first runs | 190 | | 0.10 s | 1.25, 0.80, 0.94 s | **8 to 13** |

The verdicts were those of the reference tool in all these runs, including GLib's three failures, and 333 of its tests ran on nodes.

- **A first run** cannot know the longest tests, and a long one starts late. `meson test` took 1.25 times the bound itself.
- **fmt** misses by a fixed 0.6 to 1.1 s, which was not broken down. Running so small a suite on the client would remove that, but a crash there leaves no core file.

### A test of file system calls

libgit2's `offline` had not ended on a node after six minutes. The guess was something quadratic in the view. It is not: the rate of calls stayed at 7,000 to 8,000 a second, and the agent's profile was flat.
The test makes millions of calls that name a path, and each is a round trip to the agent, which on a busy host also waits twice for a core.
After 274 s and 1.9 million context switches it had done as many writes as the direct run in 37 s. The load rose from 120 to 250 meanwhile. In the same first 37 s, the direct run did 5.4 times as many.

| Option | Result |
|---|---|
| Make a call cheaper | The two context switches are the floor; see [the cost of recording](recording-cost.md). Its memo needs a program with one thread that creates no directories. |
| Let calls below `TMPDIR` pass | A filter cannot read a path. |
| Choose by the last durations on both sides | Not built. The first run stays slow, and the client's duration needs a run there. |
| Run every test on the critical path on the client | Not built. It gives up the core files of tests that a node does not slow. |
| **The node ends a test that makes 100,000 calls in its first 20 s, and the client runs it** | Chosen. `offline` lost 14.8 s. It needs no history, and the writes on the node were private. |

The client reserves one of its cores before it allows that. A thousand such tests therefore still use the pool, where a slow run ends sooner than one in the client's queue.
A test that has used the network is not ended. The cost is that a test which has moved leaves no core file if it crashes, and that each run loses those seconds again.

### A long test in a node's queue

With known durations GLib at first took 51.4 s, or 1.42 times the bound. As for Ninja edges, eight tests more than the slots were in flight, so the 18 longest started together.
One of 30 s waited behind one of 20 s. The balancer moves a thread only to an idle node, and the others always had a new short test: eight nodes ended after 39 s, and two after 46 and 50 s.
Now only a test that took at most 1 s may be queued, and not while a longer one waits for a slot. That alone gave the first row of the table. The first run took 53.7 s before it, and 52.3 s after.

### Verdicts that differed

- **A child that keeps the output open.** `ctest` 3.25 and 4.4, Meson 1.0 and nodes wait for it until the timeout. Without a pool, Allstop gave up after 1 s, and so passed such a test, or missed late output. It now waits too.
- **GLib's `gapplication`** timed out in the two runs at loads above 110, and passed in the next six, and in five runs alone. `allstop pause` and `inspect native` showed only its watcher and `dbus-daemon`: it had aborted.
  The test leaves a timer of 1 s on a freed object, and passes only if it ends first. It takes 0.75 s directly and 0.87 s on a node, so a node loses that race sooner.
- **`mutex`, `rec-mutex` and `thread-pool-slow`** failed in one run at a load of 290, with five nodes of two slots. Meson gives each test a scheduler autogroup, while a node's commands share one,
  so the pool had half as many shares of an overloaded host. All later runs of GLib and fmt used ten nodes of one slot, and these three passed.

## Seven suites on a quiet machine

`TestRealSuite` ran at 5ef94b84 on an otherwise idle 32-core virtual machine, under an account other than root and with only loopback. Four groups of eight cores each ran a pool of four nodes with two slots.
Each round has a first run on a new pool without any durations, the reference tool, and a second run. The projects are Debian 12's sources. These are all that were tried, and the ratios are in the order of the rounds.

| Suite | Tests | Bound, s | Reference tool | First run | Second run |
|---|---|---|---|---|---|
| libgit2, `-tests '^(offline\|invasive\|util)$'` | 3 | 64, 76, 70 | 1.00, 1.00, 1.00 | 1.03, 0.96, 1.05 | 1.04, 0.94, 1.02 |
| Abseil 20220623 | 182 | 102, 102, 96 | 1.08, 1.09, 1.10 | 1.18, **1.27**, **1.31** | 0.94, 0.96, 1.02 |
| GLib | 336 | 42, 46, 46 | 1.22, 1.18, 1.21 | **1.36**, **1.31**, **1.36** | 1.10, 1.12, 1.01 |
| Mbed TLS 2.28 | 103 | 5.4, 5.9, 6.2 | 1.13, 1.14, 1.11 | **1.34**, **1.37**, 1.25 | 1.12, **1.32**, 1.11 |
| Pixman 0.42 | 33 | 18, 19, 20 | 1.37, 1.36, 1.39 | **1.62**, **1.65**, **1.46** | **1.40**, **1.61**, **1.44** |
| libarchive 3.6 | 730 | 16, 19, 20 | 1.03, 1.03, 1.03 | **2.14**, **1.79**, **1.91** | **1.87**, **1.80**, **1.61** |
| fmt | 20 | 0.09, 0.09, 0.11 | 1.22, 1.23, 1.21 | **11.4**, **11.3**, **10.4** | **7.9**, **8.1**, **7.2** |

A ratio below 1 means that the longest test was faster than under the reference tool. libgit2 and Abseil are bound by one test, and libgit2's runs on the client.
One later round of GLib at 1e6d50d1, on a host with a load average of 135, gave 1.22 for Meson, 1.50 and 1.26.
The verdicts were equal in every run, except for Mbed TLS. Some of its tests share files in one directory, and fail at random under `ctest -j8`, while each has private writes on a node. From a clean directory, a serial `ctest` and Allstop failed the same two.

- **A first run** starts some long test late. Without any duration, no order avoids that. It does now take the durations of `meson test`, as it did those of `ctest`, so it is only slow in a directory where neither has run.
  Keeping durations in the pool would help a new build directory in CI, and was not built.
- **Pixman** is missed by Meson too. The cause was not broken down.
- **libarchive**'s longest tests make many file system calls, but too few to move to the client.
- **fmt**'s "fixed cost" was a wrong guess. Its `chrono-test` calls `stat` on `/etc/localtime` 20,902 times, which takes 0.5 s on a node.

### The fixed cost

These are means of 15 runs in each of three rounds, alternately on the same machine:

| | c053442 | 5ef94b84 | The reference tool |
|---|---|---|---|
| One short test of CMake, ms | 97, 108, 110 | 117, 110, 102 | 15, 17, 17 |
| One short test of Meson, ms | 364, 457, 421 | 79, 120, 99 | 390, 444, 419 |
| libarchive's test of deep paths, one run, s | 14.2, 16.9, 15.8 | 3.2, 3.4, 3.3 | 0.7, on a busy host |

**The CMake figure did not move.** A timeline of 200 ms on a busy host was flat: 20 to start, 34 in `ctest`, 18 to connect, 26 to upload and submit, 30 until the node has the command, 14 for the first facts, 12 for the sandbox,
8 in the test, and 35 to end. A much lower figure needs a build that outlives one invocation.

| Change | Gain by itself |
|---|---|
| Keep Meson's listing, until its files or a variable that a test sets have changed | The second row. A key of the whole environment never hit under `hyperfine`, which adds a random variable. |
| Connect while the tests are listed | None over loopback. With a round trip of 20 ms, medians of 427, 476 and 442 ms against 454, 510 and 479. |
| Save the durations while the build ends | None; removed. |
| Remember which paths below `TMPDIR` are no links | The third row. Each call had asked the kernel about every component. |
| Instead, skip the components that the kernel has just reported as a directory | Dropped. On a busy host, 22.7 s became 7.8 to 11.4, and 4.4 to 4.7 with the row above. |

## A second user's build

libgit2 was configured in two checkouts with `-DCMAKE_BUILD_TYPE=Release` and `CFLAGS="-ffile-prefix-map=$SOURCE=. -ffile-prefix-map=$BUILD=build"`, and built with `allstop ninja` under two users' credentials, from one account.
`ninja` then built the second directory again, for `cmp`. Of 624 objects, 622 are the same bytes in both directories, and **all 622 hit**. The two of `clar.c` differ, and missed. All 624 equal those of `ninja`.

The first attempt had one map, of the parent of the source and build directories, and **none hit**. Only those two directories are replaced in a key, so the flag differed between the users.
That case is now [shared too](shared-cache.md#prefix-maps). At ad70e002, each user had `src` and `build` below a directory of their own:

| `CFLAGS` | Objects of 624 that are equal for both users | Hits | Objects that equal those of `ninja` |
|---|---|---|---|
| One map of the parent, with and without `-g` | 622 | 622 | 624 |
| A map of each directory | 622 | 622 | 624 |

## The next day

`test/clients/suite.test.js` adds a test that deadlocks to Abseil's 182, and opens its line in VS Code three times: while it hangs, after its timeout, and after the build directory and the source have been deleted
and the whole pool has been restarted with its clock 25 hours ahead. Go does not read the clock through a library, and a time namespace does not move the wall clock, so that binary is built with an overlay of `time.Now`.
By hand, such a pool still showed the stack after 70 s of expiry checks, and one that was eight days ahead had removed the build.

Trying it that way found five faults:

| Fault | Cause | Now |
|---|---|---|
| No source after the checkout was gone or under a prefix map, and after an edit today's text at yesterday's line | A test reads no source, so the debugger took its own machine's file. | The node asks the client for the files of the frames, and the cut keeps them. Under a map, it takes the longest suffix of the name that a root has. |
| The third failed build on a node removed the core files of the first | The limit on builds with a tree in memory also counted tests, which have none. | Only the limits of 16 commands and 4 GiB apply. |
| A test that crashed on the client left no stack | Tracing every local test would make LeakSanitizer fail. | It runs once more under the tracer, after its outcome is settled. A crash that does not recur leaves nothing. |
| GDB showed no source under Meson | `../main.c` leads through a build directory that GDB's copy of the sources lacked. | GDB also searches the directory of each source. |
| A Meson test lacked a variable on a node | The listing had only the variables that differed from the user's. | It has all that the test sets. |

An audit found that `gdb` opened a failure on the client with a program that had since been rebuilt. The program is now saved with its core file, but its shared libraries are not.

`gdb` and `shell` still end with a restart of the node's agent, or after 24 hours. Only the stacks and their sources are replicated.
Clicking a frame while VS Code was still opening the same source by its reference was the likely cause of one "The editor could not be opened". The test now leaves that opening to VS Code.

## Details beyond the manual

**The JUnit file.** That file is empty until then, and lists the tests that an interrupt has cut off as failed.

**Unusual tests.** `ctest` also runs a test whose program does not exist when the suite starts, one whose definition is not UTF-8, one with a relative `WORKING_DIRECTORY`, and one with `RESOURCE_GROUPS`, of which only one runs at a time. A stop counts against the timeout of such a test.
A selected test whose name is not UTF-8 is refused. In a multi-config directory, a test that needs a configuration fails, as under `ctest` without `-C`.

**Order.** Within those rules the longest tests start first, by their last durations under Allstop, or else under `ctest` or `meson test`. Tests that have never run start before all others.

**Repetitions.** They run one at a time on your machine, in a test that has a lock or is serial, and under `--label` if they use the network.
