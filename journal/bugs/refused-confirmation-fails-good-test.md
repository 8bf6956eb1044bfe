# refused-confirmation-fails-good-test: a test that always fails on nodes is failed as flaky

Ids: refused-confirmation-fails-good-test. Tier 1. Status: fixed

**Found by** a tester, during the fixes to e8326789.

**Symptom** A test failed on every node and passed on the client, where it left a FIFO, a hard link or a directory that its next run renames. It was reported as failed.

**Cause** The fix of [flaky-crash-counts-as-passed](flaky-crash-counts-as-passed.md) lets a failure stand after a refused confirmation, and those leftovers got it refused.

**Fix** A refused confirmation runs once more, and then finds everything absent that the first run had missed, created or not seen in a listing.

Confirming before the local run would show identical files, but would run every truly failing test three times.

**Test** `TestLeftoversOfTheLocalRunFailNoTestThatAlwaysFailsOnNodes`.

**Cost** One more run on a node. A local run that changes the content of a file, so that the next run needs the client, still lets the failure stand.
