# operator-37: an output on a hung disk fails the build instead of being produced again

Ids: operator-37. Tier 2. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** A read of an output whose only copy was on a hung disk failed after 2 minutes with `no answer from n1`.

**Cause.** The node answered searches from its index, and a stalled read gave up only on a node with a `network` impairment.

**Fix.** After 30 s without progress, a read also gives up on its one stalled holder that has a `disk` impairment and answers pings. Full disks elsewhere do not prevent that.
Further reads give up on that node after about 4 s, until it sends content or its impairment ends. The search does not wait for it, since a hung write can block its index too.
A first version forgot the node after 30 s. The reader and the regenerating node then each forgot it while the other waited, so every artifact cost 64 s.

**Test.** `TestOnlyCopyOnAHungDiskCountsAsLost`, `TestHungHolderIsRememberedUntilItsImpairmentEnds` and `TestSearchDoesNotWaitForTheFailedHolder` (internal/store/artifact).

**Cost.** Each node that needs such an artifact waits 30 s once. If a disk resumes after 30 s to 2 minutes, an unsynced output that cannot be reproduced is now reported lost, as after the death of its node.
