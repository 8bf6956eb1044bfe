# operator-4: build ids were reused after a restore
Ids: operator-4. Tier 1. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** After all controllers were restored from a backup, bob's build succeeded with alice's result and log, or hung.

**Cause.** Build ids are a counter in the restored state. Nodes still had a build with the same id, term and generation, and accepted any view with a high enough index.

**Fix.** The markers of [operator-11](operator-11.md) show where two histories part. A running node has no session with controllers that have lost state, and deletes nothing, so the newest disks can still be put back; a submission then fails with the reason.
A node that starts accepts the loss: it deletes the pins of the builds after the fork, and registers with the highest build id that it knows, which the pool then skips.
A controller allocates no id until the nodes have done so ([pool-4](pool-4.md)). `docs/operations.md` has the steps.

**Test.** `TestBackupAndRestore`, which follows those steps, and `TestRunningNodesRefuseRestoredControllers` (test/operations).

**Cost.** A controller that still waits for the nodes answers a submission with UNAVAILABLE, and the client tries the others.

**Limit.** If the nodes are restored or emptied too, nothing knows the lost ids, and they are allocated again. The new builds give their own results.

**Rejected.** Nodes that accept the loss by themselves: one start of a sole controller with the wrong directory would delete artifacts.
