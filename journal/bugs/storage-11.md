# storage-11: drain returns on a stale flag

Ids: storage-11, operator-9. Tier 1. Status: fixed

**Found by** two independent models, which tested artifacts and the operator's commands

**Symptom** `drain` returns just after a stopped build has resumed, while the node has the only copies of new outputs.

**Cause** The controller combined the present shard table with a flag from an earlier heartbeat, which an earlier repair round had computed.

**Fix** The flag is gone. Once no build uses the node, the controller calls `CheckDrained`, and the node examines every copy that it has at that moment. A draining node refuses new replicas, so none can arrive from a sender with an older view.

**Test** `TestDrainCoversCopiesThatAreNewerThanTheLastRepair` and `TestDrainingNodeRefusesReplicas` in `internal/store/artifact`.

**Cost** One pass over the node's artifact index for each poll of a waiting `drain`. Wire format: `CheckDrained` replaces `NodeLoad.artifacts_drained`.
