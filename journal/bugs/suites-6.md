# suites-6: a test that had passed ran again, and failed

Ids: suites-6. Tier 2. Status: fixed

**Found by** an independent model that tested the test runner.

**Symptom** A test unpacked an archive and created a record on a server. Its second run met that record.

**Cause** A node refused explicit modification times, which only the cache cannot keep, and the client repeated the test whatever it had done outside.

**Fix** A test's files keep such times. A test has no effects outside on a node, as for K7.

**Test** `TestSecondRunHidesNoFailureAndRepeatsNoRequest` and `TestFileOperationsThatANodeLacksWork` in `test/suites`.

**Cost** As for K7.

**With `--label`** A run that has used the network and has not failed is never repeated by the client. If its inputs differ, it needs the client, or its changes cannot be installed, the test fails with that reason.
So a test that a second run would have passed now fails. Keeping the pass with a notice was tried and dropped: the suite would exit with 0 without the test's files.
The two tests `TestPassedTestWithALabelRepeatsNoRequest...` show it. The older one had required the pass of the second run, and now requires that failure.
