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

**Five single failures on a loaded host.** Their logs were not kept. All runs below used four cores of a shared host.

| Test | Attempts | Cause |
|---|---|---|
| `TestStormThatATreeWakesIsOneEpoch`, `TestStormWithoutAMarkerIsOneEpoch` | 0 of 20 runs failed alone, and 0 of 60 beside a syncing writer and 8 busy loops in one session. With a session for each of 12 loops, 32 of 32 failed. | Lack of CPU time: all 32 named the limit `time`, with rounds of tens of milliseconds. That is [K31](K31.md). The tests are unchanged, except that they print the timing, and need a quiet host. |
| `TestLeaderWithFullWriteQueueIsReplaced` | 0 of 36 failed beside busy loops and the writer, and 0 of 6 while suspended for most of the time. Suspended for 2.5 s after each 0.3 s, 2 of 2 failed. | In those, 1,025 commands missed their common timeout of 30 s, which is unchanged. bbolt also ran `fsync` whenever the file of a follower grew, although the test disables syncing there; it no longer does. No defect of the product was found. |
| `TestGeneratedNamesHaveTheValuesOfTheProgram` | 0 of 294 cases failed. Beside 24 busy loops, a case took up to 44 s instead of 2 to 5. | **Not reproduced.** Starvation could reach its timeout of 2 minutes. |
| `TestCTestTestCanReturnToItsProcessGroup` | 0 of 50 runs failed beside busy loops and the writer. | **Not reproduced.** A wrong guess was that the group's leader has a pid in the range of the test, and so counts as its process until it is reaped. Its pid was always below 100. |

**Checks that tolerate a stall.** The tests of a large message and of a pipeline no longer pass with a partial stop. The first fails unless it has seen a stall itself, and the second beyond three; otherwise they are expected failures of this bug.
A storm that splits for `time` before 115 ms is an expected failure of K31, and still fails if it is earlier than the reported delay explains.

**A full run at a load average of about 350** failed two tests. `TestDeadlockAmong300Commands` probably showed [a regression](move-from-a-node-with-free-slots.md), which is fixed.
In `TestEvidenceOfFailures` with the signal freezer, a timed-out process was still alive when its build had ended. That was not reproduced. A node waits only a limited time for a killed process, which may explain it.
In a new clone on two cores that other clusters shared, `TestStalledNodeJoinsTheStorm` and `TestStormWithoutAMarkerIsOneEpoch` failed, and the simulation exceeded Go's timeout of ten minutes.

**Two full runs that overlapped,** at a load average of about 150, each failed one test.
`TestSlowLinkCarriesAnUploadAndADownload` saw no notice about its download, which had succeeded. That is [fixed](slow-download-has-no-notice.md).
With the race detector, the AddressSanitizer program of `TestStopsAndYieldsShortenNoTransfer` had not ended after two minutes of freezes by the signal freezer. That was [a hang](leak-check-hangs-after-thaw.md), which is fixed.
