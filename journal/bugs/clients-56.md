# clients-56: job control stops a test that uses the terminal

Ids: clients-56. Tier 2. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** `stty -echo </dev/tty` passes under `ctest`, hangs on the client, and cannot open the device on a node. `bash -ic true` passes under `meson test`, and timed out without a pool.

**Cause** A test on the client ran in a background process group of the user's terminal. `ctest` leaves it in the foreground group, and Meson calls `setsid`.

**Fix** A Meson test on the client leads a new session, with and without a pool.

**Failed attempt** A CTest test was left in the process group of Allstop. `stty` then passed, but `kill 0` in a test interrupted the whole suite, and a timeout no longer ended a test, because both rely on its own group. That approach needs another way to track the descendants of a test. Tests that open `/dev/tty` are not moved from a node to the client, since they would hang there.

**Second fix** If Allstop has a terminal, a CTest test on the client [joins its process group](../ending-a-test.md#the-process-group-of-a-ctest-test), and one that fails on a node for lack of it runs on the client.

**Test** `TestMesonTestHasNoControllingTerminal`, `TestCTestTestCanConfigureTheTerminal`, `TestCTestTestWithATerminalGetsEachInterruptOnce`, `TestCutAfterACtrlCHasTheStackOfALocalTest` and `TestCTestTestHasNoTerminalUnderTheDebugger`, in `test/suites`.

**Cost** If Allstop's group is orphaned, each such test needs a new supervisor.
