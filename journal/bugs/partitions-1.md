# partitions-1: drain skips a last copy that was fetched

Ids: partitions-1. Tier 1. Status: fixed

**Found by** an independent model that tested network faults

**Symptom** The producer of an output dies, the node that has fetched it is drained and stopped, and the output is lost.

**Cause** A draining node copied only what it had produced or held as a replica.

**Fix** It hands over every unsynced copy that a running build pins, since it cannot know which is the last. It avoids the copy's source, so a drain does not reduce the number of copies there.

**Test** `TestDrainHandsOverALastFetchedCopy` in `internal/store/artifact`.

**Cost** A drain transfers the inputs that running builds have fetched. The receiver keeps them until those builds end.
