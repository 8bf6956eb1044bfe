# zone-loss-isolates-live-node: the loss of a zone gives a live node a `network` verdict

Ids: zone-loss-isolates-live-node, part of stop-rounds. Tier 2. Status: fixed

**Found by** [the loss of a zone on 480 machines](../zone-at-peak-load.md).

**Symptom.** A healthy node outside the lost zone reported that it reached no other node, and lost its shards.

**Cause.** Its three probe targets were chosen by rank alone, and were all in that zone. The partition reached the node seconds before it reached the controllers, so its view still had them as alive.

**Fix.** If the targets are all in one zone, or all spot nodes, the node also probes the first node outside that domain. No failure that the pool tolerates takes all its targets.

**Test.** `TestNodeThatLosesOneFailureDomainIsNotIsolated` (internal/store/artifact) cuts the links of two nodes to six others.

**Cost.** Up to two more pings for each round after a failed one.
