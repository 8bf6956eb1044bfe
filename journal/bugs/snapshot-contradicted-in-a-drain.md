# snapshot-contradicted-in-a-drain: the pending messages contradict a snapshot

Ids: snapshot-contradicted-in-a-drain. Tier 1. Status: fixed

**Found by** a tester of 62b20c7a, whose builds were paused while nodes were drained.

**Symptom.** `allstop/snapshot` failed with "the nodes list 1 messages to thread 42, but reported 2 at the stop". The error came 7 ms after a placement round within the stop. The next revision was readable.

**Cause.** A node answers from the shards that it has at that moment. If it has handed one over since the request was made, the answer lacks that shard, while the revision shows it there until its successor reports.
The shard table can precede the request, since the coordinator sends it at once and a request only after a batch of events. A request can also wait on the node for a commit. A dump would have lacked those threads without an error.

A second tester reproduced it 3 times in 646 stops beside 46 drains, and traced a request that had waited for a commit. The simulation did not, in 955 listings beside departures. With the fix that script had no error in 487 stops beside 41 drains.

**Fix.** The coordinator uses no answer from a node that has handed a shard over since the revision. The request ends as for a replaced revision, and clients repeat it with the next.

**Test.** `TestAnswerOfANodeThatHasHandedItsShardOverIsNotUsed`.
