# K18: a crash of the coordinator loses an audit record

Ids: K18. Tier 3. Status: open

**Found by** the project's own journal ([security-model.md](../security-model.md)).

**Symptom.** A crash of the coordinator loses the audit record of a pause, resume, step or breakpoint.

**Fix.** None. Nobody has attempted one yet.

**Test.** It has no test.
