# listed-file-is-stale-after-edit: a test reads the previous version of a file

Ids: listed-file-is-stale-after-edit. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom** After an edit, `ctest` failed and `allstop test` passed.

**Cause** With `xino=on`, the kernel looks up every entry when it lists a merged directory, and keeps the placeholder or the stale file that it finds in the lower layer.

**Fix** A user's file system is mounted with `xino=off`; see [listings-without-lookups.md](../listings-without-lookups.md).

**Test** `TestGeneratedFileOperationsEqualAPlainDirectory` in `test/userfiles`; `TestGeneratedFileOperationsOfTestsEqualCTest` and `TestListingAfterAWriteShowsTheFilesOfTheClient` in `test/suites`. Their later steps meet warm layers.

**Cost** As for [listed-file-is-emptied-on-client](listed-file-is-emptied-on-client.md).
