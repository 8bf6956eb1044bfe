# clients-54: CMake's Fortran rules sent the text of an excluded source
Ids: clients-54. Tier 1. Status: partly fixed (open for a precompiled header, and for a copy without line markers)

**Found by** an independent model that tested the clients.

**Symptom.** The preprocessing of an excluded source ran on the client, but a node compiled its output, and so received the whole text.

**Cause.** Exclusions went only by path, and no rule named the copy.

**Fix.** Once it has found a rule, the client withholds each file that begins with a line marker if any of its markers names an excluded file. Unlike an exclusion along the edges of the graph, that also covers included headers and a copy from an earlier build. A precompiled header lists its sources in a binary format of each compiler, and reading those was not attempted.

**Test.** `TestPreprocessedCopyOfAnExcludedFileStaysOnTheClient`, and the expected failure `TestPrecompiledCopyOfAnExcludedHeaderStaysOnTheClient` (test/ninjapool).

**Cost.** In a project with rules, each build reads the first 4 KiB of each file that it describes, and preprocessed files whole. The time was not measured.
