# K20: threads in `write_artifact` were unconfirmed without a fault

Ids: K20. Tier 2. Status: open

**Found by** the project's own journal ([fault-suite.md](../fault-suite.md)).

**Symptom.** Without a fault, three threads in `write_artifact` were `unconfirmed` for 6.5 s; seen once, at 0bffca2.

**Fix.** None. Nobody has attempted one yet.

**Test.** It has no test.
