# operator-32: one hung disk blocks `drain`

Ids: operator-32. Tier 2. Status: partly fixed (the drain of the node with the hung disk can still wait)

**Found by** an independent model that tested the operator's tools.

**Symptom.** In a pool of four with one frozen file system, `drain` of a healthy node did not return. Neither did that of the frozen node, if it froze under load.

**Cause.** Repair skipped a node only after a refusal, and a hung disk never refuses.
On the frozen node, `IsDrained` waited for requests that their senders had cancelled, and repair's request to the node itself ignored its timeout.

**Fix.** A timeout counts as a refusal if the target has a `disk` or `network` impairment. A cancelled request confirms nothing and does not delay a drain. A request to the node itself ends with its context.

**Open.** The append of a pin and the rename of a copy hold the lock of a partition of the index. If one of them hangs, `IsDrained` on that node blocks until the disk resumes.
The lock keeps the index and the directory in agreement; moving the writes out of it was not attempted.

**Test.** `TestDrainDoesNotWaitForTheHungDiskOfAnotherNode`, `TestDrainWaitsOnlyForRequestsThatCanStillBeConfirmed` and `TestRequestToTheOwnHungDiskEndsWithItsContext` (internal/store/artifact). `TestDrainOfANodeWithAHungPinWrite` is expected to fail.

**Cost.** Such a drain waits for one timeout of at least 10 s. With four nodes it leaves two copies, as it does with a full disk.
