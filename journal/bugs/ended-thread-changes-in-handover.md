# ended-thread-changes-in-handover: a handover changes the stack of a thread whose function has ended

Tier 2. Status: fixed

**Found by** the simulation, after an unrelated change had shifted its schedule.

**Symptom.** A stop showed a thread in a command, at the first line of its function. After a handover in the same stop it was in code, at its last call.

**Cause.** Its last command had timed out, and its function had returned. The thread was waiting for the end of that command's processes, without an interpreter, and the log has no position for that.
Reading showed the same gap while `main` syncs its result, and while a thread that has returned waits for a spill.

**Fix.** A thread whose function has ended is shown at its logged position, whatever it waits for, and a request for its variables says that its function has ended. The sync of the result stays its activity, which the log gets.

**Test.** `TestThreadThatReleasesItsLastCommandIsAtItsLoggedPosition` and `TestHandoverDoesNotChangeAThreadWhoseFunctionHasEnded` in internal/node, and the simulation's check "handover changed a thread".

**Cost.** None. The sync and the spill were shown only by the unit test.
