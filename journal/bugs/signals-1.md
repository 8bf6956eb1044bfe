# signals-1: the unfinished changes of a Meson test that timed out on a node were installed

Ids: signals-1. Tier 1. Status: fixed

**Found by** an independent model that tested interrupts and timeouts.

**Symptom** A test moved a file of the user aside, and restored it in `trap ... TERM`. After a timeout on a node the file had the temporary content, and a second run overwrote the saved copy.

**Cause** A node sends SIGKILL at the timeout, while Meson sends SIGTERM first. The client installed what the test had written until then.

**Fix** If a Meson test times out on a node and has modified or removed a file outside the build directory, its changes are discarded. The timeout remains its result.

The first attempt discarded any changes and ran the test again on the client, which caused [signals-8](signals-8.md). Discarding any changes without that run would lose the log files of every test that hangs. Sending SIGTERM on the node was not tried.

**Test** `TestMesonTimeoutOnANodeInstallsNoUnfinishedChanges`, and the expected failure `TestMesonTimeoutOnANodeKeepsFilesOfTheBuildDirectory`, in `test/suites`.

**Cost** The log files of such a test are discarded too.

**End** Fixed by [one routine that ends a test](../ending-a-test.md).
