# Threads leave a node with free slots after a resume, and then wait for good

Ids: none; a regression from the fix of [placement-1](placement-1.md), never released. Tier 2. Status: partly fixed (a thread still moves only once)

**Found by** `TestDeadlockAmong300Commands` on an overloaded host: 12 of its 300 commands did not start in 170 s. That run was not traced, so this is its probable cause.

**Symptom.** With four nodes of 76 slots, 300 long commands, a loop of `pause` and `resume`, and three stalls of single nodes by SIGSTOP, 11 and 1 commands still waited for a slot after 50 s in two of two runs, beside nodes with free slots.
With 100 slots, all commands started in seven of eight runs, but the nodes had between 38 and 100 threads instead of 75. The eighth run ended after 35 s, with 294 commands.

**Cause.** A node cannot tell during a stop whether it will be full at the resume, so its status counts every thread whose command has not started. After the resume the coordinator ordered moves for those, and the node obeyed although it had free slots.
A reservation keeps no command from starting, so the target's own threads could take the slots first. The thread then waited there, and had used its only move.

**Fix.** A node moves a thread only if it has no free slot when the order arrives, or the thread's shard is being handed over. Otherwise it releases the reservation. With 76 slots, all 300 commands then started within 23 s in five of five runs.

**Test.** `TestThreadMovesOnlyFromANodeWithoutAFreeSlot` (internal/node).

**Cost.** One more query of the node's slots for each order; not measured.

**Left open.** `TestThreadThatIsRecoveredOnAFullNodeMovesAgain` (test/recovery) reproduces the recovery on a full node, as an expected failure. The other cases are from reading. No fix was attempted.

- A thread that has rightly moved can still lose its slot to threads that reach the target after the reservation, or be recovered on a full node after a failure. It then waits for a slot of that node.
  That may explain another failure of the same test, in which two nodes were lost and two commands did not start again.
- A resume starts no balancing, so stops in quick succession delay moves until a status or a placement round falls between two of them.
