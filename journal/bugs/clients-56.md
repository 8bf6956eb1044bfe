# clients-56: job control stops a test that uses the terminal

Ids: clients-56. Tier 2. Status: partly fixed (a CTest test that configures the terminal hangs on the client, and fails on a node; a Meson test on a node leads no session)

**Found by** an independent model that tested the clients.

**Symptom** `stty -echo </dev/tty` passes under `ctest`, hangs on the client, and cannot open the device on a node. `bash -ic true` passes under `meson test`, and timed out without a pool.

**Cause** A test on the client ran in a background process group of the user's terminal. `ctest` leaves it in the foreground group, and Meson calls `setsid`.

**Fix** A Meson test on the client leads a new session, with and without a pool.

**Failed attempt** A CTest test was left in the process group of Allstop. `stty` then passed, but `kill 0` in a test interrupted the whole suite, and a timeout no longer ended a test, because both rely on its own group. That approach needs another way to track the descendants of a test. Tests that open `/dev/tty` are not moved from a node to the client, since they would hang there.

**Test** `TestMesonTestHasNoControllingTerminal`, and the expected failure `TestCTestTestCanConfigureTheTerminal`, in `test/suites`.

**Cost** None.
