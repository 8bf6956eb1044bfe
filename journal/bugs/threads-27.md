# threads-27: the undo of a rewind discards a real failure if the thread has omitted a call

Ids: threads-27. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of recovery and of the interpreter.

**Symptom.** A thread that has polled goes back for a lost test report, reads the new one with `check = False`, and fails. The build succeeds.

**Cause.** After the fix of [threads-19](threads-19.md), the call that found the loss committed the rewind only if no required redo step was left. An omitted poll or send left one.

**Fix.** The invariant is: an undo never discards a failure of the program that follows the call that found the loss, whatever redo steps are left. `RewindUndo.has_reached_loss` records that call,
and a later failure commits the rewind before it is retried or reported. If that call is a read, any read of the replaced output counts, also on another line.

A divergence is no failure of the program, and is still undone: the run contradicts effects that other threads have seen, so the thread continues with the reported loss.

**Test.** `TestFailureAfterTheLossIsNotUndoneDespiteAnOmittedCall` and `TestFailureAfterAnotherReadOfTheReplacedOutputIsNotUndone` (test/recovery).

**Cost.** Fields in the event log. After a second crash between a divergence and its retry, the divergence counts as a failure, so the build may report it.
