# recheck-5: a CTest test cannot return to its original process group

Ids: recheck-5. Tier 2. Status: open

**Found by** an independent model that tested the fixes of test suites. It is a regression of ab5520c1.

**Symptom** `g = getpgrp(); setpgid(0, 0); setpgid(0, g)` fails with a pool and succeeds under `ctest`. So does `getsid(getpgrp())`.

**Cause** The supervisor reaps the leader of the group after the start of the test, so the group ends when the test leaves it.

**Fix** None, and none was tried. The supervisor reaps adopted processes with `wait4(-1)`, which cannot exclude a zombie leader, and a live leader would count as a process of the command. The earlier fix stays, because [clients-36](clients-36.md) made a failing test pass.

**Test** `TestCTestTestCanReturnToItsProcessGroup` in `test/suites` is expected to fail.

**Cost** None.
