# recheck-5: a CTest test cannot return to its original process group

Ids: recheck-5. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of test suites. It is a regression of ab5520c1.

**Symptom** `g = getpgrp(); setpgid(0, 0); setpgid(0, g)` fails with a pool and succeeds under `ctest`. So does `getsid(getpgrp())`.

**Cause** The supervisor reaped the leader of the group after the start of the test, so the group ended when the test left it.

**Fix** The leader stays a zombie until the test has ended. It is cloned without an exit signal, so the `wait4(-1)` that reaps adopted processes skips it, and the final one with `__WALL` reaps it. A live leader would count as a process of the command.

**Test** `TestCTestTestCanReturnToItsProcessGroup` in `test/suites`.

**Cost** Each running CTest test has one zombie beside it.
