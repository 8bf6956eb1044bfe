# K29: a node did not start because its supervisor was killed

Ids: K29. Tier 2. Status: open

**Found by** the project's own journal ([test-reliability.md](../test-reliability.md)).

**Symptom.** A node once did not start, because its supervisor was killed. The supervisor can signal a pid that it has reaped.

**Fix.** None. Nobody has attempted one yet.

**Test.** It has no test.
