# final-7: one removed scratch directory disabled all undeclared inputs of an edge

Ids: final-7. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** A prerequisite created `stage/lib`, a link on the pool searched it, and a later edge removed it. After a change of a library of `-l`, builds had no work and the program was stale.

**Cause.** The second attempted fix of [final-5](final-5.md) applied only Ninja's rule while a temporary path was missing, even if the command did not need that path.

**Fix.** That attempt, which was never released, is reverted.

**Test.** `TestRemovalOfAScratchDirectoryKeepsOtherUndeclaredInputs` in `test/ninjaparity`.

**Cost.** [final-5](final-5.md), [final-2](final-2.md) and a part of [files-7](files-7.md) are open again.
