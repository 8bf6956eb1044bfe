# suites-9: `wait` returned before the JUnit file was written

Ids: suites-9. Tier 1. Status: fixed

**Found by** an independent model that tested the test runner.

**Symptom** After `--detach` and `wait`, CI read the report of the previous run.

**Cause** The client wrote the file after it had ended the build.

**Fix** The file is emptied at the start, and written before the build ends. An error in writing it fails the build. The result of a successful build has the counts.

**Test** `TestWaitReturnsOnceTheReportIsWritten` in `test/suites`.

**Cost** None. `wait --json` still has no result for a failed suite, and no names of flaky tests.
