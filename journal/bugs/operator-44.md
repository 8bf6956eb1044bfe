# operator-44: a restore ran the builds that were queued at the backup
Ids: operator-44. Tier 3. Status: open

**Found by** an independent model that tested the operator's tools.

**Symptom.** A build that had been killed, or had already run, after the backup ran after the restore.

**Cause.** Nothing told a restored state from a current one.

**Failed attempt.** The command that follows a recognized restore ([pool-4](pool-4.md)) failed the queued builds. A data directory that was moved to another disk is a copy too,
so a move lost its queued builds ([pool-6](pool-6.md)). That was worse, and the change was undone. A fix needs evidence that the state is old, from the nodes or the operator, before any queued build starts.

**Test.** `TestRestoreRunsNoBuildThatWasQueuedAtTheBackup` (test/operations) is expected to fail.
