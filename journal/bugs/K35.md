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
