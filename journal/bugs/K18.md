# K18: a crash of the coordinator loses an audit record

Ids: K18. Tier 3. Status: partly fixed (a crash can leave the record of an action that did not happen)

**Found by** the project's own journal ([security-model.md](../security-model.md)).

**Symptom.** A crash of the coordinator loses the audit record of a pause, resume, step or breakpoint.

**Cause.** No stop may wait for a disk, so a session's call returned while only the coordinator's memory had its record.

**Fix.** The coordinator passes the record to the memory of a majority of the controllers, each of which proposes it, before it resumes, steps or sets breakpoints.
A pause does so afterwards, and its session repeats it if the coordinator fails first. A pool of one controller has no other memory, so its crash can still lose the record.

**Failed attempt.** Forwarding after the call still lost the record of a step, because the debug adapter answers at the event that ends the epoch, which can overtake the call's result.

**Test.** `TestConfirmedStepIsAuditedAfterACrashOfItsCoordinator` (test/operations).

**Cost.** One round trip between controllers before each such call, and one Raft command for each controller instead of one in all. A coordinator that is cut off from the others no longer steps or resumes.

**Left.** The record now precedes the action, so a crash between the two leaves the record of a permitted request without an effect. `TestInterruptedActionWithoutAnEffectHasNoAuditRecord` (internal/control/controller) is expected to fail.
The record is on the controllers and the effect on the nodes, and no order of the two avoids both errors. Two designs were rejected on paper:

- Withdrawing every record whose outcome the coordinator has not confirmed loses the record of an action that took effect just before the crash, which is the first bug again.
- The successor could ask the nodes whether a resume or step has arrived. A pause, a restart and a change of breakpoints each need another proof, and if the only node that got the directive fails too, there is none. An audit must then keep the record.
