# core-20: Restart Frame let the other threads run

Ids: core-20, debugger-19. Tier 2. Status: fixed

**Found by** an independent model that tested stops, messages and logs.

**Symptom.** Another thread made thousands of iterations during a restart.

**Cause.** Every operation of a stepping thread resumed the build, also the kill of a command that had timed out, and the reads of stored history and of artifacts in a replay.

**Fix.** Those operations end in a stopped build, and no longer resume it.

**Test.** `TestRestartFrameRunsNoOtherThread`.

**Cost.** None.
