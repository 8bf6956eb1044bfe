# threads-6: a timed-out command was killed during a stop, so two inspections differed

Ids: threads-6. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of recovery.

**Symptom.** In a complete stop shortly after a timeout, `allstop inspect BUILD processes` showed a host pid, and 3 s later `-`.

**Cause.** A regression from the fix of core-46. One operation, during which the thread counts as stopped, both saved and killed the processes. A thread that failed after the timeout did the same.

**Fix.** The thread saves the processes, passes the gate, and kills them outside a safe point (`endFailedProcesses` in internal/node/failed_command.go).

**Test.** `TestTimedOutProcessIsNotKilledDuringAStop` (test/native). Both cases failed before the fix.

**Cost.** A stop that begins after the kill waits until the processes have exited, and is partial if that takes too long. The thread's activity is `command` until then.
