# core-50: after one crash, a handled loss or the return of an unused handle fails the thread with a divergence

Ids: core-50. Tier 2. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** A thread produces a log and then a package, neither of them reproducible. It syncs and sends the package, and its node is killed. `read_artifact(log, check = False)`, or the return
of the log's handle, then fails the thread with a divergence error.

**Cause.** `rewindToLostOutput` went back past later commands whose results were sent, and could not be undone when they differed.

**Fix.** A rewind keeps the truncated history (`Redo.undo`) until the thread has repeated its effects. No other thread observes it until then. If it diverges or fails before that,
a record of the event log restores that history, and the call reports or skips the loss. The thread does not go back to that command or an earlier one again. See internal/threads/shard/rewind_undo.go.

**Rejected on paper.** Refusing to go back past a sent output gives `None` where a reproducible command would have allowed the documented rewind. Running the later commands first, as a probe,
needs their requests, which a sync deletes with the lineage record.

**Test.** `TestLiveThreadLosesAnOutputAfterASend` (test/recovery), the cases "handled loss after ..." and "send of the handle after stdout". `TestUndoneRewindsRestoreTheThread` and `TestObservedRewindCannotBeUndone` cover the shard.

**Cost.** The commands of the undone run have run in vain, and lines that only it has printed stay in the log. A rewind writes one segment if the history has 4 KiB in memory.
An unhandled loss now fails with "lost" instead of a divergence error. The event log has a new record.
