# threads-3: continue_as lost a sent, reproducible output whose private input was lost

Ids: threads-3. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of the core.

**Symptom.** A thread sent the handle of a reproducible file, derived from a program with a time stamp. After a crash and `continue_as`, the receiver's read failed with "artifact is lost".

**Cause.** A regression from the fix of core-34: `continue_as` went back only for its arguments, although the regeneration of a sent output needs its inputs too.

**Fix.** It also goes back for an output that precedes a sent, lost output whose command could not run again. See `rewindBeforeCheckpoint` in internal/node/rewind.go.

The first version kept `inputCount` when sent content cleared the list of lost outputs, so `continue_as` went back for a later, unused output and diverged. A model that checked the fix found that.

**Test.** `TestLiveThreadLosesAnOutputAfterASend` (test/recovery), case "continue_as after a derived file", and for that mistake "continue_as after three commands".

**Cost.** That earlier output need not be an input, so more commands may run again than necessary.
