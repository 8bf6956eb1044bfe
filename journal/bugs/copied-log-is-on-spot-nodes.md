# copied-log-is-on-spot-nodes: the copy of a log without an owner depended on spot nodes

Tier 2. Status: fixed

**Found by** a tester of 53ceeb80.

**Symptom.** The spot nodes died in two steps, and the build failed although both regular nodes lived.

**Cause.** The [copy](groups-2.md) counted the copying node as a holder, which keeps nothing.

**Fix.** The copying node is the one whose backups have the fewest risks without it, and it takes four.

**Test.** `TestCopiedLogSurvivesTheRemainingSpotNodes` (internal/control/coordinator).

**Cost.** None measured.
