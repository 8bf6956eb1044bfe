# files-36: preprocessed text was sent if its line markers were relative to another directory
Ids: files-36. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** A custom command ran `cc -E licensed/solver.c` in the source directory, and a node received its output.

**Cause.** A relative marker was resolved only against the build directory, and an absent path counted as not excluded.

**Fix.** A file is withheld if a relative marker names nothing in the build directory, or an excluded file in a root of the project. Withholding all files with relative markers would also affect every public source that is preprocessed in the build directory.

**Test.** `TestLineMarkersRelativeToAnotherDirectoryWithholdTheFile`, and the expected failure `TestLineMarkerOfAnExcludedFileThatAlsoNamesABuildFileWithholdsTheCopy` (internal/client/userfiles).

**Cost.** In a project with rules, a command that reads such a file, e.g. a lexer that was generated in another directory, runs on the client.

**End.** Fixed by [the rules of exclusion](../exclusion.md); that entry names the test.
