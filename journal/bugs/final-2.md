# final-2: builds fail after a local edge has removed a temporary file

Ids: final-2. Tier 2. Status: partly fixed (open if no edge has created the file and only a script removes it)

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** If a local edge removes an undeclared temporary file that a `--remote` edge has read, later builds run that edge without the file, and fail.

**Cause.** Removals by later edges were accepted only for directories. d0559017 has the bug too.

**Fix.** That of [final-5](final-5.md), which also has the cost, and says why the rest has no fix.

**Test.** `TestLaterEdgeRemovesATemporaryFileThatWasRead` and `temporary_paths_test.go` in `test/ninjaparity`. `TestScriptRemovesAPathThatNoEdgeHasCreated` is expected to fail.
