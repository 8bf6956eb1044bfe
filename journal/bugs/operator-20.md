# operator-20: --trust-disk vouched for a discarded disk
Ids: operator-20. Tier 1. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** A lagging controller and one whose `raft.db` was damaged formed a quorum with `--trust-disk`, and lost confirmed writes.

**Cause.** Recovery did not check whether there was any state to trust.

**Fix.** The flag has no effect on a controller without state, which waits for the others and says why.

**Test.** `TestTrustDiskDoesNotVouchForAnEmptyDisk` (consensus).

**Cost.** Such a pool needs a restore, which is an explicit decision to lose writes.
