# operator-44: a restore ran the builds that were queued at the backup
Ids: operator-44. Tier 3. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** A build that had been killed, or had already run, after the backup ran after the restore.

**Cause.** Nothing told a restored state from a current one.

**Fix.** The command that follows a recognized restore ([pool-4](pool-4.md)) fails the queued builds. A restore that is not recognized, which is what is left of that bug, still runs them.

**Test.** `TestRestoreRunsNoBuildThatWasQueuedAtTheBackup` (test/operations).

**Cost.** Queued builds also fail if most controllers' directories are copied to other disks at once.
