# operator-12: drain trusts one controller's view of who is dead

Ids: operator-12. Tier 1. Status: fixed

**Found by** an independent model that tested the operator's commands

**Symptom** `drain` returns at once for a live node that the serving controller cannot reach.

**Cause** That controller took its own verdict "dead" to mean that the node has no artifacts.

**Fix** The call of storage-11 reaches the node through another controller's tunnel. A node counts as dead only if no path reaches it and no other controller has a session with it.

**Test** `TestDrainWaitsForANodeThatOneControllerCannotReach` in `test/operations`.

**Cost** None.
