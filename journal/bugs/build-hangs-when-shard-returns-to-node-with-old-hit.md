# build-hangs-when-shard-returns-to-node-with-old-hit: a build hung when a shard returned to a node with an old hit

Ids: build-hangs-when-shard-returns-to-node-with-old-hit. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** After a drain during a stop and a failover, the shard returned to its first node. That node requested stops without end, and no thread ran.

**Cause.** The node still had the withdrawn hit. With its thread in the report again, the coordinator took it for one whose shard was about to leave, and never consumed it.

**Fix.** A withdrawn hit is always consumed unseen, since it holds no thread. The hits of commands are now withdrawn too.

**Test.** `TestWithdrawnHitIsConsumedUnseenAfterItsShardHasReturned`.

**Cost.** None.
