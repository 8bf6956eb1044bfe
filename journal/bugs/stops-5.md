# stops-5: a session lost messages of its logpoints when it reconnected

Ids: stops-5. Tier 1. Status: fixed

**Found by** the simulation, once it compared the messages of a logpoint with the passes ([K36](K36.md)).

**Symptom.** After a reset connection, the session never got three messages, and no notice said so.

**Cause.** A session fetches the lines that it has missed, for the logpoints that it names. It named those of its present breakpoints, and had no ids while a change of them was in progress.
It also omitted a logpoint that had been removed since it wrote.

**Fix.** The session keeps the ids of all logpoints that it has had, and waits for a change in progress.

**Test.** `TestReconnectionRecoversLogpointMessagesBesideAChangeOfBreakpoints`, and `checkPasses` in the simulation.

**Cost.** None.
