# breakpoint-starves-timer-program: a breakpoint starves a program with a fast timer
Ids: breakpoint-starves-timer-program. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** With any native breakpoint, a program with a 4 kHz timer makes no progress on a loaded host.

**Cause.** Each handled signal cost five stops, so the next one was always pending.

**Fix.** `rt_sigreturn` passes through a slot, with its mask read from the frame. A process with one thread needs no stop at the entry of a handler that is known to leave `SIGTRAP` alone. A signal now costs two stops, or three with more threads, against one without a breakpoint. A timer whose period is shorter than those still starves its program.

**Test.** `TestTrapsLeaveUnusualProgramsUnchanged/handle_signals`, which counts the stops (internal/exec/breakpoints).
