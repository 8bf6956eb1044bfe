# signals-1: the unfinished changes of a Meson test that timed out on a node were installed

Ids: signals-1. Tier 1. Status: fixed

**Found by** an independent model that tested interrupts and timeouts.

**Symptom** A test moved a file of the user aside, and restored it in `trap ... TERM`. After a timeout on a node the file had the temporary content, and a second run overwrote the saved copy.

**Cause** A node sends SIGKILL at the timeout, while Meson sends SIGTERM first. The client installed what the test had written until then.

**Fix** If a Meson test times out on a node and has changed a file, its changes are discarded and it runs again on the client, where it gets SIGTERM. Both runs are reported.

**Test** `TestMesonTimeoutOnANodeInstallsNoUnfinishedChanges` in `test/suites`.

**Cost** Such a test can take twice its timeout.
