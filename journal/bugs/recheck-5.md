# recheck-5: a CTest test cannot return to its original process group

Ids: recheck-5. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of test suites. It is a regression of ab5520c1.

**Symptom** `g = getpgrp(); setpgid(0, 0); setpgid(0, g)` fails with a pool and succeeds under `ctest`. So does `getsid(getpgrp())`.

**Cause** The supervisor reaps the leader of the group after the start of the test, so the group ends when the test leaves it.

**Failed attempt** One attempt was reverted. In 4171ef2a the leader stayed a zombie until the test had ended, which failed tests that look for zombies ([recheck-13](recheck-13.md)). A live leader would count as a process of the command. The earlier fix stays, because [clients-36](clients-36.md) made a failing test pass.

**Fix** On the client, the group [has a live leader](../ending-a-test.md#the-process-group-of-a-ctest-test) that is a child of the client, and so no process of the command. On a node, the call moves the test to the client.

**Test** `TestCTestTestCanReturnToItsProcessGroup` in `test/suites`.

**Cost** None.
