# final-2: builds fail after a local edge has removed a temporary file

Ids: final-2. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** If a local edge removes an undeclared temporary file that a `--remote` edge has read, later builds run that edge without the file, and fail.

**Cause.** `listDirectoryChanges` accepts removals only for directories. d0559017 has the bug too.

**Failed attempt.** That of [final-5](final-5.md) ran the creator of the file again. It lost edits of the user ([files-13](files-13.md)), and was reverted.

**Second failed attempt.** That of final-5 applied only Ninja's rule to an edge whose temporary path was gone. It left stale outputs ([final-7](final-7.md)), and was reverted.

**Test.** `TestLaterEdgeRemovesATemporaryFileThatWasRead` in `test/ninjaparity` is expected to fail.

**End of final-2.** Fixed, by [the rules for rebuilds](../rebuild-rules.md): `TestLaterEdgeRemovesATemporaryFileThatWasRead`.

**End.** Fixed: see [rebuild-rules](../rebuild-rules.md), which names the present test.
