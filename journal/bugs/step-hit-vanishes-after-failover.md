# step-hit-vanishes-after-failover: the end of a step vanished after a failover

Ids: step-hit-vanishes-after-failover. Tier 3. Status: fixed

**Found by** the differential simulation, in 5 of its first 8 seeds.

**Symptom.** If the coordinator failed just after the stop of a step, its successor showed the same stop without the hit, and said that the step was cancelled.

**Cause.** Only the saved record of the stop had the id of the step, and a complete stop is shown before that is saved.

**Fix.** The nodes name their last step in the answer to the probe.

**Test.** `TestSuccessorShowsTheEndOfAStepThatWasNotSaved`.

**Cost.** None.
