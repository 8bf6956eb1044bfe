# step-into-spawn-ends-in-parent-after-drain: Step Into on `spawn_thread` ended in the parent after a drain

Ids: step-into-spawn-ends-in-parent-after-drain. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** If the parent's node was drained before the child started, the step ended on the parent's next line.

**Cause.** Only the memory of the node said that the parent had passed the step on.

**Fix.** The record of the spawn sets `ThreadImage.passed_step_id`, which also moves with the thread.

**Test.** `TestSpawnLogsTheStepThatItPassesOn`, and `FaultsChangeNoStop` in `TestSimulation`.

**Cost.** None.
