# suites-11: a directory that the user moved into place was deleted

Ids: suites-11. Tier 1. Status: fixed

**Found by** an independent model that tested the test runner.

**Symptom** A test began with `rm -rf latest`. The user renamed another directory to `latest` while it ran, and lost its files.

**Cause** The removal took everything with an old change time, which the rename of a parent keeps.

**Fix** Only a path whose type and content equal the fact that the run has used is removed. Anything else stays, with a notice.

**Test** `TestChangesOfOtherProcessesDuringATestSurvive` in `test/suites`, and `TestOnlyWhatTheRunHasFoundIsRemoved` in `outputdownload`.

**Cost** A file whose status has changed is hashed again.

**Wrong guesses and failed attempts** If the verification notices the rename, the test runs again and removes the new directory, as it would have if `ctest` had started it later.
