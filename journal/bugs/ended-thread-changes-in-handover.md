# ended-thread-changes-in-handover: a handover changes the stack of a thread whose function has ended

Tier 2. Status: fixed

**Found by** the simulation, after an unrelated change had shifted its schedule.

**Symptom.** A stop showed a thread in a command, at the first line of its function. After a handover in the same stop it was in code, at its last call.

**Cause.** Its last command had timed out, and its function had returned. The thread was waiting for the end of that command's processes, without an interpreter, and the log has no position for that.

**Fix.** Such a thread is shown at its logged position, and a request for its variables says that its function has ended.

**Test.** `TestThreadThatReleasesItsLastCommandIsAtItsLoggedPosition` in internal/node, and the simulation's check "handover changed a thread".

**Cost.** None. From reading, `main` has the same gap while its result is synced; that was neither reproduced nor changed.
