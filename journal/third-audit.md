# The third audit

After 0962a31, `allstop ninja` was rewritten, and the pool gained tests and a cache that users share. A model that had read the documents and the tests, but not the implementation,
checked them from outside. The clusters had 3 controllers and 3 to 5 nodes on one 32-core host, at load averages of 60 to 330.

## Promises and oracles

| Promise | Workload and oracle | First result |
|---|---|---|
| A stopped thread does nothing, on a node or on the client | 96 edges, half of them local. Each command counts in its process name, which the checker reads from `/proc`. It also hashes the build directory. Ten stops, before or during which a node, the coordinator or the client is killed or suspended. | Holds |
| Two inspections are identical, a dump equals its stop, and silent threads are listed within 5 s | The same stops | Holds |
| A local command runs once, and stays frozen | A plain command, a console edge and a `setsid` descendant; SIGKILL, and Ctrl-Z for 0.5 and 35 s; as root and as `nobody` | Fault 3 |
| The same under network faults | `test/faults --ninja --network all`, with three new seeds: 36 faults | One missed deadline; see below |
| No edit is lost | 33 edges, with edits during 11 builds that suffer a fault each. The next build must equal a clean one of `ninja`, and the third have no work. | Holds |
| The cache gives no wrong result | 66 commands. One user builds, and another builds in a checkout with a path of another length. Both are compared with `ninja`. | Fault 1 |
| Damaged and full disks cost only time | A changed digit in every copy of a header and an object on the nodes; a full build directory | Fault 2 |
| Secrets stay on the client | Marked credentials and ignored files, included directly and through links, with `.allstopignore` in three encodings. The members' disks are searched, and a public file must be found there. | Holds |
| Tests have CTest's verdicts, and keep their evidence | 44 tests under five kinds of fault; then `inspect native`, `shell`, `gdb`, `export` and `dump` | Fault 6 |
| A user gets a share of a full pool | Six commands beside 60 of 20 s, on six slots | 0.2 s |
| Stored data opens whole | Pools that 575ed13 and 0962a31 wrote, their examples, and all their flags. Each query must give the old answer. | Fault 5 |

## Faults

1. **The shared cache gave the second user wrong bytes, for 12 of the 66 commands.** An entry moved to another directory if its outputs did not contain the first one. But an output can depend on a path
   without containing it: the symbols of `ld -b binary`, a build id or debug link after `strip`, `sizeof(__FILE__)` behind a flag or pasted tokens, Clang's names of lambdas, a path that a sanitizer shortens.
   Two equal headers with `#pragma once` also make times and hard links into inputs. The existing test compared only compilations whose dependence its author had thought of.
2. **A damaged input on a live node reached the outputs, and then the cache,** under the digest of the intact file. Artifacts were verified, but the copies that a node keeps for later commands were not.
3. **A stopped build went on by itself.** After 30 s without a controller, the client killed its frozen commands, started them again and finished the build locally. The fallback for a lost pool ignored the stop.
4. **An edit that kept a file's size and time did not rerun a remote edge that had read the file.** `TestRebuildsFollowUndeclaredReads` would have shown it, but had been failing as a whole since local edges became unobserved.
5. **The cuts and dumps of 0962a31's Ninja builds had lost their variables.** The upgrade tests had no dump of that release. Two other breaks had no upgrade step: `wait` on an older detached build wrote no outputs, and `result` had lost fields.
6. Any fixture made every failing test run again on the client, where a pass would hide its crash. `.allstopremote` was silently ignored in UTF-16 or with CR, and so was a pattern with `./`.
   An edge that replaced a directory by a file ran again in the next build.

`test/promises` has tests for the first four, each of which failed on the code that had the fault.

With the seed 1702, at a load above 250, one Ninja build did not end within the suite's two minutes of added latency on all links. It did not hang: beside eight stops,
its chains went from step 3 to step 16 of 22, and its result was right. The run was not repeated, so the shares of the load and of an edge's round trips are unknown.

## Changed tests

| Change since 0962a31 | Judgement |
|---|---|
| `TestFullNodeReclaimsUnsyncedOutputsOfEndedBuilds` writes 1.5 MB instead of 3 | Needed: a node now evicts 3 MB without any shortage. Nothing checked that 1.5 MB stays until the disk fills; now the test does. |
| `TestReadTriesEveryTunnelAlthoughFailedOnesAreNotListed` went with its code | Weaker: the remaining tests of the store have one tunnel. `TestArtifactsPassThroughTheOnlyControllerThatReachesBothNodes` replaces it. |
| `TestDownloadBatchReturnsOnlyIntactAndReadableContent` went with its code | Weaker: the new downloader's tests had no second user. `TestOutputIsRefusedToAnotherUser` replaces it. |
| `TestMovedEdgeStillConsultsCache` was deleted | Weaker, since edges still move. `TestEdgesThatMoveBetweenNodesUseTheCache` replaces it. |
| `TestRandomEditsLeaveNoStaleOutput` no longer keeps times | Right for declared inputs, which now go by Ninja's rule. It hid fault 4. |
| `TestThreadsLeaveALaggingNodeWhileItIsAlive` polls for the reason in `nodes` | Slightly weaker. No document promises that the listing precedes the move. |
| The simulation ends packet loss with its fault | A defect of the model: retransmissions were lost after the fault had ended. |
| The simulation accepts a cancelled or slow build with a client agent once a controller blocks dials for long | Weaker, for half of the builds. The pool does not move a coordinator that its client cannot reach. The exemption also covers controllers that do not coordinate the build. |
| The tests of `test/recovery` keep their traffic going until the fault, also `TestSilentNodeIsNeverShownAsStoppedAndIsFenced` | Stricter: no thread can end before the fault, and each ticket is still checked. |
| The test of LeakSanitizer leaks 100 blocks instead of one | As strict: a freeze that disturbs the sanitizer still removes the report, and all 20 runs must have one. |

The test of the lagging node and the simulation's exemption have been made strict since. The first asks the coordinator once, and makes no stop before the move, since missed stops were a second reason for it.
The second now requires that the build's own coordinator blocked dials, and that the error names the timeout of 30 s. With `--lasting "block dials"`, 8 of 32 seeds then failed.
In seven the client gave up early (after 29.995 s in the one replayed), because it counted a retry interval before sleeping through it; that is fixed. In one the coordinator's own 30 s ended first, which the check now accepts.
All 32 pass, with 25 timeouts among 1,394 builds. The review also found that a node which reconnected during the end of a build was not asked again for its part of the cut.

The two tests that the second audit left weaker are strict again. The other deleted tests of `test/ninja` cover removed behaviour, or have successors in `test/ninjaparity` and `test/ninjapool`.

## Times

These are single runs on three nodes at a load of 65, just after cf72963. They find gaps, and are no benchmark.

| Input | `ninja` or `ctest` | Cold, on the pool | Cached |
|---|---|---|---|
| An archive of one 200 MB file | 0.8 s | 5.4 s | 1.2 s |
| 1,500 independent trivial remote edges | 1.5 s | 10.0 s | 2.0 s |
| A chain of 200 such edges | 1.1 s | 7.2 s | 2.0 s |
| 1,500 trivial local edges | 1.5 s | 3.4 s | |
| 1,500 trivial tests | 6.6 s | 5.8 s | |

With 10 and with 1,500 edges or tests, these took under 0.5 s each: a build without work, one edge, one test, a dump, and in DAP the launch up to a breakpoint, a stack, the variables and a step.

## Wrong guesses

- A client seemed to print during a complete stop. The line was its own notice of the stop.
- The first runs with edits checked little, because small rebuilds stay on the client. With the client on one CPU, none did.
- The first suspension of the client met no local command, since all edges took equally long.

## Not checked

Real machines, power loss, two failures at once, Meson's tests, hosts without namespaces, and real editors.
