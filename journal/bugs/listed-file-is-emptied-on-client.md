# listed-file-is-emptied-on-client: a test empties its user's files

Ids: listed-file-is-emptied-on-client. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom** A test wrote in a directory, listed it, and moved or edited its files. It read them as empty, and the client installed the results, with exit code 0.

**Cause** With `xino=on`, the kernel looks up every entry when it lists a merged directory, and keeps the placeholder or the stale file that it finds in the lower layer.

**Fix** A user's file system is mounted with `xino=off`; see [listings-without-lookups.md](../listings-without-lookups.md). Nothing can restore such files.

**Test** `TestGeneratedFileOperationsEqualAPlainDirectory` in `test/userfiles`; `TestGeneratedFileOperationsOfTestsEqualCTest` and `TestListingAfterAWriteShowsTheFilesOfTheClient` in `test/suites`.

**Cost** For a command that is not a test, files and directories have several device numbers.
