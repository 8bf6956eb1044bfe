# placement-1: threads wait on one node beside idle nodes

Ids: placement-1. Tier 2. Status: open

**Found by** the model that ran [builds of 65,000 commands](../large-builds.md).

**Symptom.** The last commands of a debugged build program waited 238 s for a slot on one node, while most nodes were idle.
With [100 small builds on three nodes](../people-before-ci.md#left-open), 71 commands waited on one node, which may have the same cause.
At the start of a [Ninja build on 480 machines](../ninja-on-480-machines.md#result), without a debugger, up to 35 threads waited on one node for up to 19 s. Reservations that expire while their threads are still on the way would explain that.

**Suspected cause**, from reading the code, and not proved. A heartbeat during a stop counts the slots of frozen commands as free, and the coordinator keeps that count after the resume.
It sends threads to those slots, and again each time that their reservations of 200 ms expire. The node sends no correction, because its last slot status already said that it is busy (`isKnownBusy`).
A thread moves only once, so those threads then wait there while other nodes become idle.

**Attempt.** A slot status from each node at the resume showed no gain on one host with 12 nodes, where the long wait did not occur either. It was not committed.

**Test.** `TestStaleHeartbeatAttractsAtMostOneThreadForEachSlot` (internal/control/coordinator), expected to fail. It shows only the coordinator's part: one heartbeat with two free slots attracts more than two threads.
It does not reproduce the wait, and a fix in the node would need a test with nodes.
