# placement-1: threads wait on one node beside idle nodes

Ids: placement-1, J55. Tier 2. Status: fixed on one host; the large builds were not repeated

**Found by** the model that ran [builds of 65,000 commands](../large-builds.md).

**Symptom.** The last commands of a debugged build program waited 238 s for a slot on one node, while most nodes were idle.
With [100 small builds on three nodes](../people-before-ci.md#left-open), 71 commands waited on one node, and at the start of a [Ninja build on 480 machines](../ninja-on-480-machines.md#result) up to 35 did.

**Cause.** A thread moves only once, and coordinators sent threads to slots that only seemed free. After each resume they used the counts from the stop, in which the slots of frozen commands are lent.
They also gave a slot away again while a thread was on its way to it, and did not know of each other's moves. A status during a stop also omitted the node's waiting threads, which then were not moved until its next one.

**Fix.** The node of a slot reserves it before the thread is ordered to move, and refuses while the build is stopped. A status during a stop lists the waiting threads. See [the decision](../pool-scheduling.md#confirming-a-slot).

**Test.** `TestThreadsThatWaitDuringAStopMoveToTheFirstFreeSlot` (test/programs), `TestThreadMovesOnlyToASlotThatItsNodeHasReserved` (internal/control/coordinator).

**Cost.** One more round trip for each move. A reservation whose thread does not arrive hides its slot from the coordinators for 5 s.
