# operator-5: one restarting or cloned node failed builds
Ids: operator-5, operator-6. Tier 2. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** Five restarts of one agent, or two agents with one name, failed builds with "5 nodes in a row failed", while other nodes were healthy.

**Cause.** Only silence made a node unstable, so a restarted node, which had the least load, got its shards back. Any hello replaced the session of its name.

**Fix.** A new incarnation makes a node unstable for a minute, so shards go to the others first. A hello is refused while an agent with that name that started earlier has a session.
All controllers use the same order, so they keep the same agent. The refused one answers `/healthz` with the reason, and takes over when the other stops.

**Test.** `TestShardLeavesANodeThatRestarts`, `TestClonedNodeIsRefused` (test/operations).

**Cost.** An agent whose predecessor vanished without closing its connections waits until that session has been silent for 2 s.

**Limit.** While a clone runs, it replaces the original at a controller that loses contact with the original.
