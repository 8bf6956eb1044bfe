# core-61: recovered threads wait for memory reservations, and a stop stays partial

Ids: core-61. Tier 2. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** 100 threads each create a temporary string of 4 MB. A node is killed in a stop, and every `refresh` shows its 25 threads as lost.

**Cause.** A replay waits for a memory reservation, but stopped threads keep theirs until the resume. That includes the threads whose replay has just ended.

**Fix.** Recovering threads reserve from a budget of their own, and release it when they stop after their replay.

**Test.** `TestRecoveredThreadsWithLargeTemporariesCompleteAStop` (test/memory).

**Cost.** During a recovery, a build may reserve an eighth of the heap limit instead of a sixteenth.

**Left.** A replay ends at the thread's last call, where a value that it dropped later may be alive. To complete the stop, all those values must be in memory at once, which could fail the build.
A stopped thread therefore keeps its reservation if a third of the heap limit is in use, and the stop then stays partial until the resume.
`TestRecoveredThreadsThatDroppedALargeValueCompleteAStop` is expected to fail, and requires that the build succeeds.

**Closed.** Fixed by [logged positions and the budget of replays](../replay-task.md), which names the test.
