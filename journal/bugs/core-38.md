# core-38: a sleeping build that held only two ints per thread was failed for another build's memory

Ids: core-38. Tier 1. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** The temporary collection of a `for` loop was charged to no build, so a node at its heap limit failed an idle build that had once made much garbage.

**Cause.** The interpreter keeps the iterator of a loop on its Go stack, where `Meter.ListRoots` did not find it. For memory that no scan explained, `selectFailureTargets`
added each thread's largest sum of allocations between two host calls, garbage included, however long ago.

**Fix.**
- A hook lists the iterable of each unfinished loop in the Meter (`guard/loops.go`).
- The scan also counts the table of an unfinished dict comprehension, the arrays of `sorted`, operands that a hook has wrapped, and the retained frames of returned functions.
- The estimate for unexplained memory is only what the thread's last operation has reserved. It is 0 between statements and in a call of the host.

**Failed attempt.** Recordings store step counts, so the hook first subtracted its own instructions. The counts still differed: the compiler pads a jump with NOPs,
whose number depends on the target's address. A program therefore states whether it has the hooks (`has_loop_hooks`), and those of earlier releases have none.

**Test.** `TestLoopOperandsFailNoIdleBuildThatMadeGarbage` (test/memory), `TestChargeOfAThreadMatchesItsLiveHeap` and `TestBlockedThreadIsNotChargedForItsGarbage`
(internal/language/interpreter). Each failed before the fix. `TestProgramOfAnEarlierReleaseKeepsItsStepCounts` guards the recordings.

**Cost.** Two instructions for each start of a loop, and one allocation unless the loop is over a range. Two bytes in each program.
