# threads-2: save_checkpoint diverged for an unused log, after the thread had sent another output of that command

Ids: threads-2. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of the core.

**Symptom.** A thread sent a reproducible object file together with a stdout that had a time stamp. After a crash, `save_checkpoint` failed with a divergence error.

**Cause.** A regression from the fix of core-43, which allowed a rewind past a sent reproducible output also for a checkpoint, where nothing may need the lost one.

**Fix.** A checkpoint does not go back to a command of which any output has been sent. See `rewindBeforeCheckpoint` in internal/node/rewind.go.

**Test.** `TestLiveThreadLosesAnOutputAfterASend` (test/recovery), case "checkpoint after file and stdout".

**Cost.** A use of that log after the checkpoint reports it lost. `read_artifact(check = False)` still goes back, which is undone if it diverges (core-50).
