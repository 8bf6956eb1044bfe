# two-additions-fill-one-zone: two additions put a majority of the controllers in one zone

Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** Two concurrent `controllers add` both succeeded.

**Cause.** The check ran apart from the change, and took a voter that had not reported yet for one without a zone.

**Fix.** The check is part of the plan of the Raft change, which applies only to the configuration that it was planned for. It waits until each voter is ready or has failed. Removals are checked there too. A refused learner is removed.

**Test.** `TestConcurrentAdditionsAreCheckedOneAfterTheOther` (internal/control/consensus).

**Cost.** None measured.
