# core-50: after one crash, a handled loss or the return of an unused handle fails the thread with a divergence

Ids: core-50. Tier 2. Status: open

**Found by** an independent model that tested the core.

**Symptom.** A thread produces a log and then a package, neither of them reproducible. It syncs and sends the package, and its node is killed. `read_artifact(log, check = False)`, or the return
of the log's handle, then fails the thread with a divergence error.

**Cause.** `rewindToLostOutput` goes back past later commands whose results were sent, and cannot be undone when they differ.

**Fix.** None.

**Rejected on paper.** Refusing to go back past a sent output gives `None` where a reproducible command would have allowed the documented rewind. Running the later commands first, as a probe,
needs their requests, which a sync deletes with the lineage record. Like the remainder of [core-34](core-34.md), this needs a rewind that can be undone.

**Test.** `TestLiveThreadLosesAnOutputAfterASend` (test/recovery), case "handled loss after a later one", is an expected failure.
