# listed-file-is-empty-in-cache: the cache keeps an output of empty inputs

Ids: listed-file-is-empty-in-cache. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom** A `--remote` generator opened its output and then expanded a glob. The header was wrong, and the next build got it as a hit.

**Cause** With `xino=on`, the kernel looks up every entry when it lists a merged directory, and keeps the placeholder or the stale file that it finds in the lower layer.

**Fix** A user's file system is mounted with `xino=off`; see [listings-without-lookups.md](../listings-without-lookups.md). The action cache has version 5. The migration of the Ninja state to version 4 repeats each `--remote` program, and each compiler that has listed a directory.

**Test** `TestGeneratedFileOperationsEqualAPlainDirectory` in `test/userfiles`; `TestGeneratedFileOperationsOfTestsEqualCTest` and `TestListingAfterAWriteShowsTheFilesOfTheClient` in `test/suites`. `TestEntriesOfVersion4NeverHit`, and `TestOutputThatWasBuiltFromEmptyInputsIsBuiltAgain` on a build directory of that release.

**Cost** The cache starts empty. Clang lists the directories of GCC, so its objects are built once more.
