# recheck-12: files copied from the TMPDIR of a failed test failed its later runs

Ids: recheck-12. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of test suites. It is a regression of 89077605.

**Symptom** A test that stores the path of `TMPDIR` in a file there failed once on a node. After its source was corrected it still failed, also under `ctest`.

**Cause** The client copied the files to their original names in the user's `TMPDIR`, although their content named `/allstop/tmp`.

**Fix** The files of each failed run go to a new private directory, whose path is printed. No later run finds them at their original names.

**Test** `TestTemporaryFilesOfAFailedTestDoNotFailLaterRuns` in `test/suites`.

**Cost** Each failed run that leaves files adds a directory, which the user must remove ([recheck-21](recheck-21.md), [recheck-22](recheck-22.md)). Hooks do not find the files at their original paths ([clients-37](clients-37.md)).
