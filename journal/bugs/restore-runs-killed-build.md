# restore-runs-killed-build: a restore ran a build that had been killed

Tier 2. Status: fixed

**Found by** a tester of 59494dbc.

**Symptom.** A build that waited for nodes at the backup ran after the restore, although its kill had been confirmed.

**Cause.** Running builds failed only through their lost event logs, and it had none.

**Fix.** The marker of a restore fails it, [as it does a Ninja build](restore-keeps-ended-ninja-build.md).

**Test.** `TestRestoreFailsRunningBuildsThatNeedNoEventLog` (internal/control/poolstate).

**Cost.** None measured.
