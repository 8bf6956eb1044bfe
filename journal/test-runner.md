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

## Real suites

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

## A second user's build

libgit2 was configured in two checkouts with `-DCMAKE_BUILD_TYPE=Release` and `CFLAGS="-ffile-prefix-map=$SOURCE=. -ffile-prefix-map=$BUILD=build"`, and built with `allstop ninja` under two users' credentials, from one account.
`ninja` then built the second directory again, for `cmp`. Of 624 objects, 622 are the same bytes in both directories, and **all 622 hit**. The two of `clar.c` differ, and missed. All 624 equal those of `ninja`.

The first attempt had one map, of the parent of the source and build directories, and **none hit**. Only those two directories are replaced in a key, so the flag differed between the users.
The manual now says which directories to map. Sharing that case needs their positions below the parent in the key, which was not built.
