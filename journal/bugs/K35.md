# K35: tests that fail intermittently on a busy host

Ids: K35. Tier 2. Status: partly fixed (the storm tests; the others can still fail on a host that stalls a process for 230 ms)

**Found by** the project's own journal ([test-reliability.md](../test-reliability.md), [third-audit.md](../third-audit.md)).

**Symptom.** Intermittent on a busy host: the storm tests, `TestCongestedStorms`, `TestStopsAreCompleteDespitePacketLoss`, `TestBuildsEndBesidePartialPartition`, `TestEveryHitIsShownOnce`, `TestHitsSurvive*`, `TestTutorial`, `TestTrafficUnderFaults`, `TestAutomaticResume` and `TestLateConfirmation`. `TestRemoteEdges/interrupt` failed in CI, and its fix was made from reading. `test/faults --ninja --network all` missed its deadline with seed 1702.

**Fix.** [K31](K31.md) removes two causes of split storms. `TestTutorial` passed 5 of 5 runs and `TestDeadlockAmong300Commands` 4 of 4 on loaded cores, so their failures were not traced. The other tests were not examined.

Two later failures were races in the tests. `TestTutorial` took the moment at which `main` had spawned its first case for the end, which also has two threads; it now waits until 299 have ended.
In `TestFileOperationsThatANodeLacksWork`, a test that ran on the client rightly kept another's update from being installed; those two now run in order. No assertion has changed.
Two test pools also drew the same random loopback subnet once, and a daemon could not listen. `harness.ReserveSubnet` now reserves it.

**Test.** Those of K31. What is left has no test of its own.

Seed 9013 of `TestRandomEditsLeaveNoStaleOutput` failed every time, because it "damaged" an output before the first build. Allstop repairs only files that their edge has created, so that edit now waits for the first build. The random sequence and the assertions are unchanged.

`TestStopWritesTheAppliedCommands` timed out once on a loaded host. A follower whose disk stalls before its first acknowledgement to a leader gets no further entries, and rightly stops being ready.
With random write delays of up to 300 ms, its setup reached that state in 7 of 120 runs; a fixed delay on one member did not. `startTestGroup` now waits until every disk has the log, and 0 of 120 did.
An election during the test's five commands has the same effect, and still fails it.

[intermittent-tests.md](../intermittent-tests.md) has four more causes, two of them in the product, and how CI now keeps stalls away from the tests that measure time. The bug stays open: those tests still need a quiet host.

Another test could take the port of a killed member. The harness now [holds all ports of a cluster](../intermittent-tests.md#ports-of-members-that-are-down) from its start.

**Causes of the named tests.**

| Test | Cause | State |
|---|---|---|
| The storm tests, `TestCongestedStorms` | Traced in K31 | A node that stalls for 230 ms still splits a storm. |
| `TestEveryHitIsShownOnce`, `TestHitsSurvive*` | A node that misses three stops loses its threads | They need a quiet host. |
| `TestTutorial` | The race above, and the text of a partial stop | It needs a quiet host. |
| `TestLateConfirmation` | `pause` and `inspect` took over 4 s, after which the suspended node is dead | Unchanged |
| `TestStopWritesTheAppliedCommands` | See above | An election still fails it. |
| Seed 1702 | The suite's two minutes include the time for which its own debugger holds the build. See below. | Unchanged; CI does not combine `--ninja` with `--network`. |
| `TestRemoteEdges/interrupt` | Two races, from reading | Fixed, but never reproduced |
| `TestStopsAreCompleteDespitePacketLoss`, `TestBuildsEndBesidePartialPartition` | **Not traced.** They bound partial stops or a duration, and fail with injected stalls. | They need a quiet host. |
| `TestTrafficUnderFaults` | Several are [fixed](../test-reliability.md). **That of one run which found epoch 0 after 197 s is a guess.** | |
| `TestAutomaticResume` | Two are fixed. **One run that attributed both resumes to the killed coordinator has [two possible causes](../black-box-audit.md).** | |

`test/faults --ninja --network all --seed 1702 --faults 12 --parallel 4`, on eight shared cores at 1b401eea, missed that deadline twice: under `latency-everywhere` and under `loss-everywhere`. No other rule was violated, and both builds ended with the right outputs.
In the first, the debugger held the build for at least 72 of the 127 s, since its inspections were slow too; the second build had 24 stops in that time.
An earlier run of eight clusters, beside four pools and another test run on those cores, had 21 violations. Those that were read were of time bounds, such as pauses of up to 20 s without any fault.

**A simulation seed, fixed by 398cd1c7.** At bc91a10b, `go run ./test/simulation --verbose --schedules 40 --seed 8` always finds a partial stop without a fault.
The coordinator held a node's report for a log line, whose [entries had overtaken others](../log-quorums.md#overtaken-entries) and were repeated after 200 ms. [A replay with the fix](../intermittent-tests.md#further-seeds-of-the-simulation) confirms that.
**Fixed** at 398cd1c7: a trace of that seed showed [overtaken entries](../log-quorums.md#overtaken-entries) waiting for that retransmission.
