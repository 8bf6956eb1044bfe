# labels-1: a thread waits for ever once the last node with its labels is removed

Tier 2. Status: closed without a change; the guarantees require the wait

**Found by** reading, during [the fix for new spawns](spawn-waits-forever-after-label-removal.md).

**Symptom.** A thread that already exists goes on waiting after its last suitable node has been removed. `ps` names the labels, and the thread continues if such a node joins.

**Why it must wait.** The pool removes a dead spot node, and a node that has left, by itself after 5 minutes. The guarantees say that the loss of all spot nodes costs only time, and that a build waits while all nodes with a label are down.
Failing the thread at a removal would break both for a label that only spot nodes have. It would also fail the builds during the replacement of a machine, which `nodes remove` and a new start are, and which `TestDeadNodeIsRemovedWhileABuildWaitsForItsLabel` (test/operations) requires to succeed.
The pool cannot tell whether a node with the labels will come. A timeout would only be a guess at that.

**Test.** `TestThreadOutlastsTheRemovalOfTheLastNodeWithItsLabels` (internal/control/coordinator) replaces the expected failure, which had contradicted the test above.
