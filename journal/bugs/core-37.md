# core-37: wait_any_thread did not return an ended thread while another one waited for a node (regression from the fix of core-2)

Ids: core-37. Tier 3. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** Outside the parent, `wait_any_thread` did not return an ended thread while another of its threads waited for a node.

**Cause.** `WaitSet.FindFirstEnded` returned nil while any watch was unanswered. A shard that has never had a node cannot answer.

**Fix.** If only such shards have not answered, and a member is known to have ended, the node asks the coordinator which shards have never had an owner. Their threads cannot have ended earlier.

**Rejected on paper.** Trusting the node's own shard table. An outdated one would bring back core-2.

**Test.** `TestWaitAnyReturnsWhileAnotherThreadWaitsForANode` (test/recovery) failed before the fix.

**Cost.** One round trip to the coordinator for each such call.

**Limits of the fix.** From reading, not reproduced: the call still waits for a thread that is moving to a larger node while no such node is live, because its watch is forwarded to that new shard.
