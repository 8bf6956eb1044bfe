# ended-step-vanishes-after-handover-and-failover: a stop no longer said that its step had ended a thread

Ids: ended-step-vanishes-after-handover-and-failover. Tier 3. Status: fixed

**Found by** the differential simulation, in about 1 of 25 seeds.

**Symptom.** A step ended its thread. After a handover of that shard and a failover, the same stop had no cause.

**Cause.** That hit has no thread, so no event log repeats it, and only its first node and the coordinator had it.

**Fix.** The saved record of the stop has that hit.

**Test.** `TestSuccessorShowsOnceThatAStepHasEndedItsThread`.

**Cost.** Up to 8,192 characters in the debug state. The hit of a command that a handover has ended is still not saved, since that command starts again.
