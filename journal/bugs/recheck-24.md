# recheck-24: a test finds Allstop's own directory in TMPDIR

Ids: recheck-24. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of test suites. Release d0559017 passes its case.

**Symptom** A test that checks that an initially empty `TMPDIR` is empty passes under `ctest`, and fails under `allstop test`.

**Cause** `createCTestDirectory` keeps `allstop-ctest-*` in the user's `TMPDIR` during the suite, and a test that lists `TMPDIR` runs on the client.

**Fix** None was attempted. The build directory is no alternative, since it may be read-only.

**Test** The expected failure `TestTestsFindNoDirectoryOfAllstopInTheTemporaryDirectory` in `test/suites`.

**Cost** None.

**End** Fixed, given a cache directory: see [tests on nodes](../tests-on-nodes.md).
