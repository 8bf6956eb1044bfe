# clients-46: a local run with a changed command forgot the undeclared inputs

Ids: clients-46. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom.** A link used `memory.ld` on the pool. After a new source, it ran locally as a small rebuild, and an edit of `memory.ld` then left a stale program.

**Cause.** `listObservedPaths` gave a changed command no paths, and the placement did not consider that.

**Fix.** Such an edge is no longer kept on the client as a small rebuild or a short chain. If it runs there for another reason, it still loses its undeclared inputs, and only the rules of Ninja apply.

**Failed attempts.** A changed command that ran locally inherited the files that it named, and ran in every build if it wrote one ([final-13](final-13.md)). Dropping the files written during its first run missed later writes ([final-20](final-20.md)), and took an edit for a write ([final-21](final-21.md)). Both were reverted before a release.

**Test.** `TestChangedCommandKeepsItsUndeclaredInputs` in `test/ninjaparity`. Its case `withoutPool` is expected to fail.

**Cost.** Those edges wait for the pool; not measured.

**End of clients-46.** Fixed, by [the rules for rebuilds](../rebuild-rules.md): `TestChangedCommandKeepsItsUndeclaredInputs`.

**End.** Fixed: see [rebuild-rules](../rebuild-rules.md), which names the present test.
