# zone-loss-fails-build-despite-tolerance: no three backups covered both a zone and the spot nodes

Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** `nodes` claimed both groups, but the loss of a zone failed a build. Both regular nodes were in the zone of a spot owner.

**Cause.** That log needs two backups outside its zone and two that are not spot nodes, which no three are.

**Fix.** Such a log gets four backups, and commits on three. See [the decision](../sufficient-holders.md).

**Test.** `TestLogsOfGeneratedPoolsSurviveEveryToleratedFailure` (internal/control/coordinator), `TestEveryReadQuorumIncludesABackupOfAReadyLog` (internal/store/eventlog).

**Cost.** One more backup, only for those logs.
