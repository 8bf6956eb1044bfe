# threads-36: one crash fails a build for its memory if its temporaries are many small values

Ids: threads-36. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of recovery.

**Symptom.** 60 threads, one after another, each create and drop a list of 300 strings of 100 kB. A node is killed, and the build fails with `GOMEMLIMIT=512MiB`. Release d0559017 fails too.

**Cause** (from reading). `reserveHeap` announces only single values of at least `longOperationSize`. These replays reserve nothing, so the limit of [threads-28](threads-28.md) delays none, and all hold their lists at once.

**Not attempted.** Reserving the sum of small allocations. It changes the scheduling of every replay, and there was no time to test that.

**Test.** `TestRecoveredThreadsWithManySmallTemporariesStayWithinTheHeap` (test/memory) is expected to fail.

**Closed.** Fixed by [logged positions and the budget of replays](../replay-task.md), which names the test.
