# restore-keeps-ended-ninja-build: a Ninja build stayed running after a restore

Tier 2. Status: fixed

**Found by** a tester of e8326789, and the hang by one of 59494dbc.

**Symptom.** A build that ran at the backup waited for its exited client for two hours. With a live client that had seen a later term, it hung.

**Cause.** Running builds failed only through their lost event logs, which a build with a client agent survives.

**Fix.** The marker of a restore fails those builds. A flag in that command keeps the replay of earlier restores unchanged.

**Test.** `TestRestoreFailsRunningBuildsThatNeedNoEventLog` (internal/control/poolstate).

**Cost.** None measured.
