# snapshot-contradicted-in-a-drain: the pending messages contradict a snapshot

Ids: snapshot-contradicted-in-a-drain. Tier 1. Status: fixed

**Found by** a tester of 62b20c7a, whose builds were paused while nodes were drained.

**Symptom.** `allstop/snapshot` failed with "the nodes list 1 messages to thread 42, but reported 2 at the stop". The error came 7 ms after a placement round within the stop. The next revision was readable.

**Cause.** A node answers from the shards that it has at that moment. If it has handed one over since the request was made, the answer lacks that shard, while the revision shows it there until its successor reports.
The shard table can precede the request, since the coordinator sends it at once and a request only after a batch of events. A request can also wait on the node for a commit. A dump would have lacked those threads without an error.

This cause was found by reading the code, and gives the same error in a test of the coordinator. It was not reproduced on a cluster in 877 stops, or in 955 simulated listings beside departures, where computation takes no time.

**Fix.** The coordinator uses no answer from a node that has handed a shard over since the revision. The request ends as for a replaced revision, and clients repeat it with the next.

**Test.** `TestAnswerOfANodeThatHasHandedItsShardOverIsNotUsed`.
