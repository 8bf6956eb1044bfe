# final-2: builds fail after a local edge has removed a temporary file

Ids: final-2. Tier 2. Status: partly fixed (open for a file that no prerequisite has created)

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** If a local edge removes an undeclared temporary file that a `--remote` edge has read, later builds run that edge without the file, and fail.

**Cause.** `listDirectoryChanges` accepts removals only for directories. d0559017 has the bug too.

**Fix.** That of [final-5](final-5.md), which also has the cost and what is left.

**Failed attempt.** That of [final-5](final-5.md) ran the creator of the file again. It lost edits of the user ([files-13](files-13.md)), and was reverted.

**Test.** `TestLaterEdgeRemovesATemporaryFileThatWasRead` and `TestScriptRemovesATemporaryPath` in `test/ninjaparity`. The case `script/file` of `TestLaterEdgeRemovesAFileThatNoEdgeHasCreated` is expected to fail.
