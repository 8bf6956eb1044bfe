# K25: a complete stop was replaced after a failover

Ids: K25. Tier 2. Status: fixed

**Found by** the project's own journal.

**Symptom.** Once in 24 failovers with stalls, just as a node began to lag. With a draining node it happened in 2 of 2 tries.

**Cause.** Shards leave drained and impaired nodes only outside an epoch. A successor's first placement round ran while it still probed, and took that for no epoch. The original occurrence was not traced, but a lagging node takes this path.

**Fix.** A successor that probes counts as being in an epoch.

**Test.** `TestFailoverKeepsAStopOnADrainingNode`.

**Cost.** After a failover, a drain waits up to 1 s longer.
