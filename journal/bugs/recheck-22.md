# recheck-22: the copy of a failed test's TMPDIR fails a later check that TMPDIR is empty

Ids: recheck-22. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of test suites. It is a regression of 3b9fa594.

**Symptom** A test fails and leaves a file, which its corrected version removes. A check that `TMPDIR` is empty then fails, also under `ctest`, until the user removes `allstop-failed-test-*`.

**Cause** The copy is in the `TMPDIR` that tests use, under a name that no test removes.

**Fix** None was attempted. The copies need a location that no test examines.

**Test** The expected failure `TestCorrectedTestLeavesTheTemporaryDirectoryEmpty` in `test/suites`.

**Cost** None.

**End** Fixed: see [tests on nodes](../tests-on-nodes.md).
