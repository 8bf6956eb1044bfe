# K35: tests that fail intermittently on a busy host

Ids: K35. Tier 2. Status: open

**Found by** the project's own journal ([test-reliability.md](../test-reliability.md), [third-audit.md](../third-audit.md)).

**Symptom.** Intermittent on a busy host: the storm tests, `TestCongestedStorms`, `TestStopsAreCompleteDespitePacketLoss`, `TestBuildsEndBesidePartialPartition`, `TestEveryHitIsShownOnce`, `TestHitsSurvive*`, `TestTutorial`, `TestTrafficUnderFaults`, `TestAutomaticResume` and `TestLateConfirmation`. `TestRemoteEdges/interrupt` failed in CI, and its fix was made from reading. `test/faults --ninja --network all` missed its deadline with seed 1702.

**Fix.** None. Nobody has attempted one yet.

**Test.** It has no test.
