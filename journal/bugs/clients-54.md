# clients-54: CMake's Fortran rules sent the text of an excluded source
Ids: clients-54. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom.** The preprocessing of an excluded source ran on the client, but a node compiled its output, and so received the whole text.

**Cause.** Exclusions went only by path, and no rule named the copy.

**Fix.** Once it has found a rule, the client withholds each file that begins with a line marker if any of its markers names an excluded file. Unlike an exclusion along the edges of the graph, that also covers included headers and a copy from an earlier build. It also withholds a precompiled header of GCC or Clang if one of its NUL-terminated strings is the path of an excluded file, either absolute or relative to the build directory or a root.

**Test.** `TestPreprocessedCopyOfAnExcludedFileStaysOnTheClient`, `TestPrecompiledCopyOfAnExcludedHeaderStaysOnTheClient`, and the expected failure `TestCopyOfAnExcludedFileWithoutLineMarkersStaysOnTheClient` (test/ninjapool).

**Cost.** In a project with rules, each build reads the first 4 KiB of each file that it describes, and preprocessed files whole. That time was not measured. Checking a precompiled header took 0.8 s for 101 MB from GCC and 0.2 s for 15 MB from Clang, once each on a host with a load above 100.

**End.** Fixed by [the rules of exclusion](../exclusion.md); that entry names the test.
