# K18: a crash of the coordinator loses an audit record

Ids: K18. Tier 3. Status: open

**Found by** the project's own journal ([security-model.md](../security-model.md)).

**Symptom.** A crash of the coordinator loses the audit record of a pause, resume, step or breakpoint.

**Fix.** None. In one attempt, the coordinator passed each record to a second controller before its call returned. One run still lost the record of a step.
Probably the debug adapter confirms a step when the next stop arrives, without waiting for the call; that was not traced. The attempt was withdrawn.

**Test.** `TestConfirmedStepIsAuditedAfterACrashOfItsCoordinator` (test/operations), an expected failure. It uses `AllowFailure`, because the step must be confirmed within 1 s.
