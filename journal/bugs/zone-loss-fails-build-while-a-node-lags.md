# zone-loss-fails-build-while-a-node-lags: a lagging node was no backup although its zone was needed

Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** With zones of 3, 1 and 1 nodes and one small zone lagging, the loss of the large zone failed a build.

**Cause.** Impaired nodes were avoided once enough others existed in number, but the census still counted them.

**Fix.** `chooseBackups` admits every node in service if the others are not sufficient.

**Test.** `TestLogsOfGeneratedPoolsSurviveEveryToleratedFailure` (internal/control/coordinator).

**Cost.** None measured.
