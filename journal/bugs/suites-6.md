# suites-6: a test that had passed ran again, and failed

Ids: suites-6. Tier 2. Status: partly fixed (with `--label`, a passed test that has used the network is still repeated if its inputs have changed or its changes cannot be installed)

**Found by** an independent model that tested the test runner.

**Symptom** A test unpacked an archive and created a record on a server. Its second run met that record.

**Cause** A node refused explicit modification times, which only the cache cannot keep, and the client repeated the test whatever it had done outside.

**Fix** A test's files keep such times. A test has no effects outside on a node, as for K7.

**Test** `TestSecondRunHidesNoFailureAndRepeatsNoRequest` and `TestFileOperationsThatANodeLacksWork` in `test/suites`.

**Cost** As for K7.
