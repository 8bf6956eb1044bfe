# recheck-14: under `--label`, a failed test made a good test with a socket fail

Ids: recheck-14. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of test suites. It is a regression of 89077605.

**Symptom** Two tests ran `mkdir -p $TMPDIR/suite`. After one had failed, the other, which opened a socket, was reported as failed, also in later runs.

**Cause** The copy of the failed test's directory put that name into the user's `TMPDIR`, which triggers [recheck-7](recheck-7.md).

**Fix** As in [recheck-12](recheck-12.md).

**Test** `TestTemporaryFilesOfAFailedTestDoNotFailLaterRuns` in `test/suites`.

**Cost** As in recheck-12.
