# threads-12: a drain of the only large node strands a thread that sleeps between two large commands

Ids: threads-12. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of recovery.

**Symptom.** A thread alternates a large command and a sleep. `drain` returns during a sleep, and the build then waits for a large node without a timeout.

**Cause.** The second fix of [storage-3](storage-3.md) cleared the requirement of a thread at its next wait or smaller command.

**Fix.** That part is reverted: a requirement lasts until its thread ends, and includes replayed commands. A grace period was rejected on paper, since any longer sleep has the same result.

**Test.** `TestDrainWaitsForAThreadBetweenTwoLargeCommands` (test/recovery).

**Cost.** The remainder of storage-3 is open again. That drain prints what it waits for, and harms no build.

**Later.** With the [handover](../handover.md) the drain returns, and the thread goes back to the drained node for its next large command: `TestThreadReturnsToADrainedNodeForItsNextLargeCommand` replaces the test above.
