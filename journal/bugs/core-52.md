# core-52: a recovered thread with a pending restart kept a stop partial

Ids: core-52. Tier 2. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** After `pause`, `restart` and a crash of the thread's node, the thread stayed `lost` after every `refresh` until the resume.

**Cause.** A recovered thread counted as replaying until it had run. One that is to restart, is cancelled or cannot start does not run during a stop, because its next action is an effect.

**Fix.** Such a thread has nothing to replay (`needsRecoveryReplay` in internal/node/replay.go). Its node does not wait for it, and reports it as stopped and queued.

**Test.** `TestRefreshCompletesAStopAfterTheRecoveryOfAPendingRestart` in `test/stops`.

**Cost.** The stop has no stack for the attempt that the restart discards.
