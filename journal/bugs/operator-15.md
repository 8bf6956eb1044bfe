# operator-15: a waiting drain reverts a confirmed undo

Ids: operator-15. Tier 2. Status: fixed

**Found by** an independent model that tested the operator's commands

**Symptom** After `drain --undo`, the node is draining again within 250 ms.

**Cause** The waiting client polled with the request that starts a drain.

**Fix** It polls with the read-only `GetDrainProgress`, which fails once the node is no longer draining.

**Test** `TestWaitingDrainEndsAfterAnUndo` in `test/operations`.

**Cost** None.
