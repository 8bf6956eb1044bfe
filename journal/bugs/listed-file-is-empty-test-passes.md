# listed-file-is-empty-test-passes: a lint test passes on empty sources

Ids: listed-file-is-empty-test-passes. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom** A test wrote a log, and then found no match in `*.c`.

**Cause** With `xino=on`, the kernel looks up every entry when it lists a merged directory, and keeps the placeholder or the stale file that it finds in the lower layer.

**Fix** A user's file system is mounted with `xino=off`; see [listings-without-lookups.md](../listings-without-lookups.md).

**Test** `TestGeneratedFileOperationsEqualAPlainDirectory` in `test/userfiles`; `TestGeneratedFileOperationsOfTestsEqualCTest` and `TestListingAfterAWriteShowsTheFilesOfTheClient` in `test/suites`.

**Cost** As for [listed-file-is-emptied-on-client](listed-file-is-emptied-on-client.md).
