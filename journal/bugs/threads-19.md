# threads-19: the undo of a rewind discards a real failure, and a failing build succeeds

Ids: threads-19. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of recovery and of the interpreter.

**Symptom.** A thread with `retries = 1` goes back for a lost test report, and a flaky command uses its retry. The retry reads the new report with `check = False` and fails. The build succeeds.

**Cause.** The first fix of [threads-15](threads-15.md) kept the undo in a retry beyond the call that had found the loss, so the thread continued from that call with `None`.
A rewound run that omitted an optional redo step, such as a `get_time_ms` before a print, kept the undo too long as well, even without retries.

**Fix.** That fix is replaced: a retry commits the rewind at the same step as the rewound run. The undo also stores the stack of the call that found the loss.
A call with that stack commits the rewind unless a required redo step is left, in which case the run is still before the loss or has diverged. [threads-25](threads-25.md) and [threads-27](threads-27.md) have changed that rule.

**Test.** `TestFailureAfterTheCallThatFoundTheLossIsNotUndone` (test/recovery), for both causes.

**Cost.** A stack has only functions and lines, so an earlier iteration of a loop can commit the rewind. A failure after that is retried or reported like any other.
