# K7: a second run on the client hid a failure

Ids: K7. Tier 1. Status: fixed

**Found by** the project's own journal, and reproduced by an independent model that tested the test runner.

**Symptom** A test that used the network failed on a node, passed on the client, and was a plain pass.

**Cause** The node's run had effects outside, and was discarded without a record.

**Fix** A node ends a test before its first socket, so its only run with effects is on the client. Where a failed run is still repeated (with `--label`, after a fixture or a local test, or if its changes cannot be installed), it is counted, and a pass is flaky.

**Test** `TestSecondRunHidesNoFailureAndRepeatsNoRequest` in `test/suites`.

**Cost** Without `--label`, no test that opens a socket is distributed, even if it only talks to itself.

**Wrong guesses and failed attempts** Repeating every failed test on the client would find each failure that a node has caused, but would also pass an unreliable test without `--retries`.
