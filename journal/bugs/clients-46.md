# clients-46: a local run with a changed command forgot the undeclared inputs

Ids: clients-46. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom.** A link used `memory.ld` on the pool. After a new source, it ran locally as a small rebuild, and an edit of `memory.ld` then left a stale program.

**Cause.** `listObservedPaths` gave a changed command no paths, and the placement did not consider that.

**Fix.** Such an edge is no longer kept on the client as a small rebuild or a short chain. If it runs there for another reason, it inherits the files that its new command names and does not write ([final-13](final-13.md)).

**Test.** `TestChangedCommandKeepsItsUndeclaredInputs` in `test/ninjaparity`.

**Cost.** Those edges wait for the pool; not measured. A changed command that has only run locally does not watch files that it does not name, such as the library of `-l`, as under Ninja.
