# threads-1: save_checkpoint dropped a private output if the thread had sent the content of a deterministic output derived from it

Ids: threads-1. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of the core.

**Symptom.** A thread linked a program with a time stamp, tested it and sent the text of the verdict. After a crash and a checkpoint, the next use of the program failed with "artifact is lost".

**Cause.** A regression from the fix of core-34, which took every lost output with sent content for one that would diverge. The verdict was lost only because its input was.

**Fix.** Sent content prevents the rewind only if the output's own command has run again and produced another digest. See `rewindBeforeCheckpoint` in internal/node/rewind.go.

**Test.** `TestLiveThreadLosesAnOutputAfterASend` (test/recovery), case "checkpoint after derived content".

**Cost.** If the derived output does differ, the rewind is undone (core-50).
