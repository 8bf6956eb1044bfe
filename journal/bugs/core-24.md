# core-24: `allstop kill` did not name a command on a node that was declared dead

Ids: core-24. Tier 3. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** `allstop kill` gave no warning although a command still ran on an unresponsive node.

**Cause.** `publishShards` removed a former owner from the members, and `describeSurvivors` read only those.

**Fix.** The coordinator keeps the nodes that lost their shards while silent, until their next session. The build's record lists them too, so a new coordinator takes over those that are still silent.

**Test.** `TestKillNamesCommandOnNodeThatWasDeclaredDead` and `TestKillNamesCommandOnNodeThatAnEarlierCoordinatorDeclaredDead` in `test/recovery`.

**Cost.** `kill` also names a crashed node that has not returned.
