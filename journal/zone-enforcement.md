# Zones of a new pool, and of routers

**Rule.** Controllers create no pool with a majority of three or more voters in one zone. If they are spread so that any zone may fail, a dedicated router is not registered while all others are in its zone.
No restart of a member is refused, and neither is a member without a zone.

## Problem

Only [changes of the controllers](group-remainders.md#zones-of-controllers-and-routers) were checked. A pool could be created with two of three controllers in one zone, and all its routers could join in one.
`allstop nodes` said so, but only to an operator who looked.

## Decisions

| Question | Chosen | Rejected, on paper |
|---|---|---|
| What shows that a pool is meant to survive a zone? | The controllers' `--zone`. 814fc310 lacks that flag, so a pool that follows its manual is never refused, whatever labels its routers have. | Nodes in three zones, as for `controllers add`: a new pool has no nodes, and routers can start before them. |
| A pool with only one or two zones | It omits `--zone`, as the refusal says. `nodes` then reports that it tolerates no zone. | Accepting a majority if the controllers name fewer than three zones: that is the mistake that the rule is for. |
| Who decides on a new pool? | Each controller, from the zones in the others' Raft statuses. It needs all of them to create the pool anyway, so all agree. That also replaced a poll of the zones once a second. | |
| Who decides on a router? | The state machine, so two that connect at once cannot both be the first. The proposer states in the command whether the controllers are spread, since zones are not in Raft. | Refusing the session: each controller would decide for itself. |
| A router that has to wait | It stays connected, and is registered as soon as one in another zone is. `nodes` and the controllers' logs give the reason. The order in which a fleet starts does not matter. | Letting it exit |
| A placement that becomes bad, by a departure or a changed flag | The pool runs, and `nodes` names the zone. Only an addition that repairs it is accepted. | Giving the controllers a share of the messages meanwhile: they take over after the zone's loss in any case, and until then the traffic would only delay stops. |

The pool repairs the placement of [event logs](log-quorums.md) and [artifacts](group-failures.md) by itself. Controllers and routers are machines, so their repair takes an operator.

## Tests

`TestNewPoolNeedsAMajorityOfControllersOutsideEachZone`, `TestSecondRouterOfAZoneWaitsForOneInAnotherZone` and `TestRoutersMayShareAZoneWhileControllersHaveNone` in `test/recovery`, and `TestOnlyTheFirstOfTwoRoutersOfOneZoneIsRegistered` for the race.
The simulation had given its controllers two zones in runs without group faults, which is now refused. They have none there.
