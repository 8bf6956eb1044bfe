# operator-44: a restore ran the builds that were queued at the backup
Ids: operator-44. Tier 3. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** A build that had been killed, or had already run, after the backup ran after the restore.

**Cause.** Nothing told a restored state from a current one.

**Failed attempt.** The command that follows a recognized restore ([pool-4](pool-4.md)) failed the queued builds. A data directory that was moved to another disk is a copy too,
so a move lost its queued builds ([pool-6](pool-6.md)). That was worse, and the change was undone.

**Fix.** A node whose history has diverged registers with the last build from before the fork, and that command fails the queued builds up to it. A moved directory has no fork.
No queued build starts while the history is unconfirmed ([pool-4](pool-4.md)), so the nodes are heard first. [pool-11](pool-11.md) adds forks without a new marker or build.

**Test.** `TestRestoreRunsNoBuildThatWasQueuedAtTheBackup` (test/operations) and `TestQueuedBuildSurvivesAMoveOfTheDataDirectories`.

**Cost.** After a restart of most controllers, queued builds wait for the nodes as submissions do. A restore also fails a build that was still queued when the state was lost.

**Limit.** If no node that has seen the later state starts, the restore equals a move of the directories, and the builds run.
