# stops-8: a stop in a storm can be announced later than 230 ms

Ids: stops-8. Tier 2. Status: fixed

**Found by** a comparison of the guarantees with those of d0559017. The fix of [K31](K31.md) had added an exception to them, which has been removed.

**Symptom.** If messages have woken the threads that hit, a node that falls silent after it has acknowledged the stop delays it by 400 ms from then. One that falls silent in a delivery round delays it by 230 ms
from the start of that round, or by 400 ms from its acknowledgement. On an overloaded pool, up to ten slow rounds add up. A node that was silent before the stop costs 230 ms, as promised, and a pause has no rounds.

**Cause.** `beginDeliveryRound` and `recordStopAcknowledgement` extend the deadline.

**Fix.** One attempt was withdrawn: a single deadline of 230 ms for the stop and all its rounds. On two overloaded cores, `TestStormThatATreeWakesIsOneEpoch` then failed in 2 of 8 runs,
against 0 of 8 for the unchanged code on the same cores at the same time. Storms without a tree split in neither (0 of 250). A late stop is right, and a split one is not, so the delay stays.

Both can hold only if a partial stop goes on with its rounds among the nodes that it shows as `unconfirmed`. That was not built, and it would not suffice:
at 230 ms the coordinator cannot tell a silent node from a slow one that is about to report more hits. If it publishes, and the user resumes without a `refresh`, the slow node's hits need a second epoch ([K31](K31.md)). If it waits, a silent node makes the stop late.
Without a bound on the delay of a live node, no rule keeps both promises in every run. An independent check found this a failed attempt, not an impossibility: the promise of one epoch already excepts a stalled node, and the deadline has no exception.

**Test.** `TestNodeThatFallsSilentInADeliveryRoundDoesNotDelayTheStop`, an expected failure.

**Closed.** Fixed: all reports and rounds share one budget. See [the decision](../frozen-log-and-two-clocks.md).
