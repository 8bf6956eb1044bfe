# drained-nodes-get-new-threads: drained nodes got new threads

Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** After 60 concurrent drains, a build started threads on drained nodes.

**Cause.** That of [the stale view](parallel-drains-leave-stale-view.md).

**Fix.** The same.

**Test.** `TestViewHasAllCommandsOfItsIndex` (internal/control/poolstate).

**Cost.** None measured.
