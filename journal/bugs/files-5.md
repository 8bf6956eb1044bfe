# files-5: a project's CTest scripts ran repeatedly, and in another directory

Ids: files-5, files-6. Tier 1. Status: fixed

**Found by** an independent model that tested the fix of reports/ctest_listing_output, which had caused it.

**Symptom** A `file(REMOVE ...)` in `CTestCustom.cmake` or `TEST_INCLUDE_FILES` deleted the results of tests. Files that those scripts created by a relative path were missing, and so was `Testing/Temporary`.

**Cause** Each start of `ctest`, for a hook or a delegated test, evaluated the scripts again, from a temporary directory.

**Fix** `cmake -P` evaluates `CTestCustom.cmake` once, in the build directory. The listing records each definition of a test, and later starts of `ctest` read only those records.

**Test** `TestScriptsOfTheProjectAreEvaluatedBeforeTheTestsInTheBuildDirectory` in `test/suites`.

**Cost** The recording needs CMake 3.18 or later.

**Wrong guesses and failed attempts** The temporary directory had links to the entries of the build directory, for relative paths. They were needless: `ctest` has no current source directory, and `subdirs` changes the working directory.
