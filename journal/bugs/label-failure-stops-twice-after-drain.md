# label-failure-stops-twice-after-drain: a thread without a node for its labels stopped twice

Ids: label-failure-stops-twice-after-drain. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** After a drain or crash during its stop, the thread was shown as queued, and Continue stopped at the failure again.

**Cause.** That hit was not logged. A failure before the first statement or after the last also has no position at which a replay could end.

**Fix.** Every hit is logged by one function, and `ThreadImage.is_failure_trapped` keeps any other node from stopping for the same failure.

**Test.** `FaultsChangeNoStop` in `TestSimulation`, whose program has such a thread.

**Cost.** None.
