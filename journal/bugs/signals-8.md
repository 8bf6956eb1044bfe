# signals-8: a Meson test that hung only on a node passed as flaky

Ids: signals-8. Tier 1. Status: fixed

**Found by** an independent model that tested interrupts and timeouts.

**Symptom** A test wrote a log file and hung on the node that `--label` selected. Without `--retries`, it ran again on the client, and the suite exited with 0.

**Cause** The first fix of [signals-1](signals-1.md) repeated the test on the client, and that run decided the result.

**Fix** That second run is removed, so the timeout is the result.

**Test** `TestMesonTimeoutOnANodeFailsTheTest` in `test/suites`.

**Cost** A part of signals-1 is open again.
