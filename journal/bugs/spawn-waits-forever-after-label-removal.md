# spawn-waits-forever-after-label-removal: a spawn waited for ever for labels that no node had any more

Tier 2. Status: fixed

**Found by** a tester of 59494dbc.

**Symptom.** After the last node with a label had been removed, the next spawn with it neither ran nor failed.

**Cause.** Only the coordinator checks the labels, when it grants a lease, and the node still had placements of an earlier one.

**Fix.** A node discards those placements if its view has no node with the labels. A thread that was spawned before the removal [still waits](labels-1.md).

**Test.** `TestSpawnFailsOnceTheLastNodeWithItsLabelsIsRemoved` (test/recovery).

**Cost.** A spawn with labels searches the view for the first node that has them.
