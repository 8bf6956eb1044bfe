# edited-logpoint-repeats-pass: an edited logpoint showed one pass twice after a crash

Ids: edited-logpoint-repeats-pass. Tier 2. Status: fixed

**Found by** a tester of 62b20c7ab. 48a97fea has it too.

**Symptom.** A thread passed a logpoint, its message was edited, and the thread's node was killed. The console had the old and the new message for that one pass.

**Cause.** A recovered thread resumes at its last logged pass, and looks it up by the breakpoint's id, which an edit changes.

**Fix.** A pass also counts as written if one of the logpoint's [earlier forms](edited-breakpoint-loses-hit.md) has written it. [A later fix](edited-breakpoint-counts-pass-twice.md) covers all kinds of edit.

**Test.** `TestEditedLogpointShowsAPassOnceAfterACrash`.
