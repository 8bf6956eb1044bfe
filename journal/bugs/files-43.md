# files-43: a header that GCC precompiled in another directory was sent
Ids: files-43. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** A custom command ran `gcc -x c-header all.h` in `library`. A node received the result, with the macro of the excluded `library/key.h`.

**Cause.** Relative paths were resolved only against the build directory and the roots. The file does not record the working directory.

**Fix.** A relative path that does not resolve in the build directory stands for each file with its base name in the directories of the search for links. Withholding the header for each such string, as for line markers, would withhold nearly all: binary fields also look like paths, such as `@.h`.

**Test.** `TestExcludedHeaderPrecompiledInAnotherDirectoryIsWithheld`, and the expected failure `TestPrecompiledPathOfAnExcludedFileThatAlsoNamesABuildFileWithholdsTheCopy` (internal/client/userfiles).

**Cost.** In a project with rules, each check of a precompiled header lists those directories. The time was not measured. A public header that is precompiled in another directory is withheld if an excluded file has its base name.

**End.** Fixed by [the rules of exclusion](../exclusion.md); that entry names the test.
