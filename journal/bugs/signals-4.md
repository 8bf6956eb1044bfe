# signals-4: with a pool, processes of a timed-out local Meson test kept running

Ids: signals-4. Tier 2. Status: fixed

**Found by** an independent model that tested interrupts and timeouts.

**Symptom** A server that a test had started with `timeout 60 SERVER >log 2>&1 &` outlived the suite.

**Cause** The fix of [clients-55](clients-55.md) sent SIGTERM to the process group. The command then ended normally, so its processes in other groups were released as daemons.

**Fix** After the SIGTERM of a timeout, which since [signals-7](signals-7.md) reaches all its process groups, the command lasts until all of its processes have exited, or SIGKILL ends them after 5 s. Killing them when the first process exits would cut off the cleanup of its children.

**Test** `TestTimedOutLocalMesonTestLeavesNoProcess` in `test/suites`.

**Cost** A test with a process that ignores SIGTERM ends 5 s after its timeout.
