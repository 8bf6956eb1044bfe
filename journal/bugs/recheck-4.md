# recheck-4: a relative directory in discover_tests failed every delegated test

Ids: recheck-4. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of test suites. It is a regression of d41d9b99.

**Symptom** With `DISCOVERY_PROPERTIES WORKING_DIRECTORY data`, all delegated tests of the suite failed.

**Cause** The recorded call resolved the path in the temporary directory of the delegated `ctest`.

**Fix** The record ends with the absolute path of the directory.

**Test** `TestRelativeDiscoveryDirectoryChangesNoOutcome` in `test/suites`. It is skipped unless `PATH` has CMake 4.4.

**Cost** None.
