# operator-32: one hung disk blocks `drain`

Ids: operator-32. Tier 2. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** In a pool of four with one frozen file system, `drain` of a healthy node did not return. Neither did that of the frozen node, if it froze under load.

**Cause.** Repair skipped a node only after a refusal, and a hung disk never refuses.
On the frozen node, `IsDrained` waited for requests that their senders had cancelled, and repair's request to the node itself ignored its timeout.

**Fix.** A timeout counts as a refusal if the target has a `disk` or `network` impairment. A cancelled request confirms nothing and does not delay a drain. A request to the node itself ends with its context.

The append of a pin, and the rename and deletion of a copy, also held the lock of a partition of the index, which `IsDrained`, repair and reads need.
A second lock now orders those changes, and that of the index is released during them. A copy leaves the index before its file is deleted, and enters it after the rename.

**Test.** `TestDrainDoesNotWaitForTheHungDiskOfAnotherNode`, `TestDrainWaitsOnlyForRequestsThatCanStillBeConfirmed` and `TestRequestToTheOwnHungDiskEndsWithItsContext` (internal/store/artifact). `TestDrainOfANodeWithAHungPinWrite` covers the lock.

**Cost.** Such a drain waits for one timeout of at least 10 s. With four nodes it leaves two copies, as it does with a full disk.
