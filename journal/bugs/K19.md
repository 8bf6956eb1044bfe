# K19: a stop stayed partial although all nodes were healthy again

Ids: K19. Tier 1. Status: fixed

**Found by** the project's own journal.

**Symptom.** After a node had died in a stop, its threads stayed `lost` until the resume, although they had been recovered.

**Cause.** A later revision could neither add a shard nor follow one to another node.

**Fix.** `refresh` merges the reports of the present owners if they form a complete cut. A recovered thread replays until it is back at its hit, or at the statement whose variables a debugger has read, which the event log now records. The single stop that stayed partial after a client's suspension (client-agent.md) was not reproduced, and no new attempt was made; it has this cause if a shard moved in it.

**Test.** `TestRefreshCompletesStopAfterARecovery`, `TestRefreshCompletesStopWithAShardAddedDuringIt`, `TestRefreshShowsARecoveredThreadAtItsHit`, `TestRefreshShowsTheSameVariablesAfterARecovery`.

**Cost.** The first request for a thread's variables at a new statement waits for one commit of the event log. Not measured.
