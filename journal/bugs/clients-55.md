# clients-55: Ctrl-C or a Meson timeout killed a local test before its cleanup

Ids: clients-55. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** A test that moves a file of the user aside and restores it in a trap did not restore it after Ctrl-C without a pool, or after the timeout of a Meson test on the client.

**Cause** Both paths sent SIGKILL at once. Under `ctest` the test gets the SIGINT of the terminal, and Meson sends SIGTERM first.

**Fix** `terminateGroups` sends the signal of the interrupt, or SIGTERM at a Meson timeout, and SIGKILL only after 5 s. After SIGINT it also waits for the first process. With a pool, the client agent saves the processes of a timed-out Meson test, thaws them and sends SIGTERM. A stop freezes that cleanup, and does not count against its 5 s. [clients-57](clients-57.md) has the cases in which a longer cleanup is still cut off. [signals-1](signals-1.md) covers a timeout on a node, and [signals-2](signals-2.md) the signal for an interrupted Meson test.

**Test** `TestInterruptedTestRunsItsCleanup` and `TestTimedOutMesonTestGetsSIGTERMAndRunsItsCleanup` in `test/suites`.

**Cost** A test that ignores SIGTERM ends 5 s later. One that ignores SIGINT needs a second Ctrl-C, and without a pool it then keeps running, as under `ctest`.
