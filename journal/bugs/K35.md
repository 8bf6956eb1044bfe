# K35: tests that fail intermittently on a busy host

Ids: K35. Tier 2. Status: partly fixed (the storm tests; the others can still fail on a host that stalls a process for 230 ms)

**Found by** the project's own journal ([test-reliability.md](../test-reliability.md), [third-audit.md](../third-audit.md)).

**Symptom.** Intermittent on a busy host: the storm tests, `TestCongestedStorms`, `TestStopsAreCompleteDespitePacketLoss`, `TestBuildsEndBesidePartialPartition`, `TestEveryHitIsShownOnce`, `TestHitsSurvive*`, `TestTutorial`, `TestTrafficUnderFaults`, `TestAutomaticResume` and `TestLateConfirmation`. `TestRemoteEdges/interrupt` failed in CI, and its fix was made from reading. `test/faults --ninja --network all` missed its deadline with seed 1702.

**Fix.** [K31](K31.md) removes two causes of split storms. `TestTutorial` passed 5 of 5 runs and `TestDeadlockAmong300Commands` 4 of 4 on loaded cores, so their failures were not traced. The other tests were not examined.

**Test.** Those of K31. What is left has no test of its own.
