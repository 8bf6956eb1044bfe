# clients-18: hard links, FIFOs and sticky bits of a test were dropped

Ids: clients-18. Tier 2. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** A test created one of them on a node, and its dependent failed.

**Cause** The changes of a run cannot describe them.

**Fix** A test that leaves one runs on the client. So does one that uses a file of the project with several hard links, or a System V object with a key, or a POSIX message queue.

**Test** `TestDependentsSeeHardLinksFIFOsAndStickyBits` in `test/suites`. `TestExistingHardLinksAreOneFile` and `TestDependentSeesASystemVObject` cover the rest.

**Cost** A second walk of the test's changes, and an `lstat` of each used file of the project. A test whose program has a second link runs twice.
