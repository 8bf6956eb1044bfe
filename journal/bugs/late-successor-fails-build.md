# late-successor-fails-build: a slow handover that succeeds fails its build

Ids: late-successor-fails-build. Tier 2. Status: fixed

**Found by** the simulation with `--handovers`, on the mutant `handover-keeps-backups`, which lets a handover outlast its deadline. It was not reproduced with real processes. No release had it.

**Symptom** A successor reported after 15 s that it was overdue, and became ready later. The handover completed, and the build then failed with "has too few backups that take the threads". Without the mutant, that needs a second attempt, which may outlast its first report.

**Cause** The coordinator kept the report. Once its generation was current, the planner took it for a failed recovery.

**Fix** A generation that is ready has no recovery error.

**Test** `TestSuccessorThatIsReadyAfterItsOverdueReportFailsNoBuild` (internal/control/coordinator). The mutant now shows only its own hang.

**Cost** None.
