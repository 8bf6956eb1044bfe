# late-restore-marker-fails-new-builds: a controller that is paused during a restore fails later builds

Tier 2. Status: fixed

**Found by** a tester of 6d2c6a85.

**Symptom.** One controller was paused during the first election after a restore. When it returned, every queued build and every running Ninja build failed as if it had been in the backup.

**Cause.** Each controller proposes its own marker for the restore, without a deadline, and each marker failed all builds that existed when it was committed.

**Fix.** A marker names its restore by the last index of the restored log, which no later backup of that history has. The state keeps that of the present generation, and takes a further marker for the same restore as that of an ordinary start.

**Rejected.** Comparing build ids with the marker's time: ids continue from the first marker's time, which can be the earlier one. A random id in `pool.restored`: it would also have to travel with a backup that a learner sends on.

**Test.** `TestLateMarkerOfTheSameRestoreFailsNoBuild` (internal/control/poolstate).

**Cost.** One new field each in the marker's command and in the pool's snapshot. Stored markers without it apply as before.
