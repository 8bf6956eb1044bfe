# storage-22: each search for a lost artifact takes 10 s

Ids: storage-22, K27. Tier 2. Status: fixed

**Found by** an independent model that tested artifacts and recovery; K27 by the project's own audit

**Symptom** After `nodes remove` of a dead producer, or with two dead nodes among the likely holders, every search waits 10 s, so a chain of outputs takes minutes to regenerate.

**Cause** The grace period for a view that may be out of date began anew in each search.

**Fix** A node that has left the view gets none, and one that was never in it gets one in all. For dead holders it counts from the last change of the nodes in service. A controller's search, and one beside a silent majority, still wait each time.

**Test** `TestSearchDoesNotWaitForARemovedProducer` and `TestSearchesShareTheGracePeriodOfTwoDeadHolders` in `internal/store/artifact`.

**Cost** An artifact whose holders have all been dead for 10 s is reported lost at once.
