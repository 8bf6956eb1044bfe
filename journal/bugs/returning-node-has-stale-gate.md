# returning-node-has-stale-gate: a shard starts under a gate that has missed a stop or a breakpoint

Ids: returning-node-has-stale-gate. Tier 1. Status: fixed

**Found by** a tester, who dropped the packets of one connection between a node and its coordinator.

**Symptom.** A node had been drained and then got a new thread of the same build. With a loss of 80 ms, that thread passed a breakpoint that had been confirmed 2 s earlier. A thread that was recovered during a stop, on such a node or on one that had missed the stop, ran on: one epoch showed `number` as 303 and then as 361.

**Cause.** Assignments and directives take different connections. A node without shards gets no directives, so its gate stays open with the breakpoints of that time. Only a shard that was handed over waited for a later directive.

**Fix.** Every shard waits for one. The coordinator directs each node that becomes the owner of a shard, and each assignment has the sequence that precedes that directive.
The sequence belongs to the node's last gain of a shard. The present sequence would not do, since a node can also open a shard for a record that is followed by no directive, as when it takes a fenced shard back.
Closing the gate of a node without shards would have missed the member that is late for a stop.

**Test.** `TestShardStartsOnlyAfterADirectiveThatFollowsItsAssignment` (internal/node) and `TestMemberGetsADirectiveAfterTheAssignmentOfAShard` (internal/stop/epoch). The tester's four scripts, which had failed on real processes in every run, pass.

**Cost.** One more directive when a member gets a further shard. After a failover, a recovered shard starts only once the new coordinator has ended its probe, which can take 1 s. Neither was timed.
A stop during which a member gets a new shard now names the limit `recovery`: 13 of 48 stops in a tester's program that uses new labels, against 1 of 48 before.
