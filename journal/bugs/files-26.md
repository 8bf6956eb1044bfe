# files-26: the migration accepted a partial output in the build directory

Ids: files-26. Tier 1. Status: partly fixed (open for a dependent edge with `restat` in a log of version 5, and without either sign)

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** Ninja built a table and a dependent edge of 4 s. After a clean, d0559017 was killed while it wrote the table, within 4 s of the end of that edge. The upgraded build succeeded with the partial table.

**Cause.** The fix of [files-17](files-17.md), which was never released, took any write within one duration after the logged time of a dependent edge for that of the edge.

**Fix.** Such a write does not count if the `.ninja_lock` of a killed build was created between both times, or if the output whose time is in a log of version 5 has been removed. In such a log neither sign holds for an edge with `restat`, nor the second for one that ran on the pool ([final-8](final-8.md)).

**Test.** `TestMigrationRepairsAPartialOutputWrittenSoonAfterADependentEdge` in `test/ninjaparity`. Its case `restat` is expected to fail.

**Cost.** Without either sign the write still counts as that of the dependent edge, as under Ninja, since repeating a patched edge destroys edits.
