# final-5: the second build empties a correct output, for a directory outside the build directory

Ids: final-5. Tier 1. Status: partly fixed (open where nothing shows that a command has made the change)

**Found by** an independent model that tested the fixes of final-1 and pool-10.

**Symptom.** If a local edge empties a directory outside the build directory that a `--remote` edge has listed, the next build runs that edge alone, and succeeds with a wrong output.

**Cause.** As in [final-1](final-1.md), the unobserved removal counts as the user's. d0559017 has the bug too.

**Fix.** A run records its temporary paths: those that it has used or listed, and whose birth time or ctime lies in the command of a prerequisite (`ninjabuild/temporary_paths.go`). Once a later edge may have removed or overwritten one, only Ninja's rule applies to the edge, until the path is written again. The removal of any other file is accepted if a node has reported it, or if a later command that spells it out was running at that time (`ninjabuild/explicit_removals.go`). Neither rule ever adds a run.

**Cost.** If the user removes a temporary path during a later local command or after a killed build, or a temporary directory after Ninja has run a later edge, the edge stays up to date, as under Ninja. So it does after an edit of its undeclared script while a consumed path is missing. Each run on the pool costs a `statx` for each undeclared path; not measured.

**What is left.** The edge still runs again in these cases:

- A script, or any command under Ninja, removes a file that no prerequisite has created.
- A script, or any command under Ninja, overwrites a temporary file.
- A command removes a path and then fails under Ninja, which logs nothing.

The user's own removal or edit leaves the same files and logs. Accepting those would lose the removal of a source during any link or test (`TestUserRemovesASourceDuringALaterEdge`).

**Failed attempt.** A run recorded which of its paths and listed entries had appeared during its own command or that of a prerequisite. A removal that a node reported, or that a later command spelled out, left the edge up to date. After any other, the creators ran again before the edge, and a removal that recurred was accepted. That passed the tests of this bug, [final-2](final-2.md), [final-4](final-4.md) and [files-7](files-7.md), but was reverted as worse than they are:

- A repeated creator destroyed edits of the user ([files-13](files-13.md)), or failed ([files-14](files-14.md)).
- The text of a command does not show that it has removed a file ([files-15](files-15.md)).

A removal by a script and one by the user during that script leave equal logs and file statuses. Only the observation of local commands could separate them, which is not built ([K5](K5.md)).

**Test.** `TestLaterEdgeEmptiesAListedDirectoryOfTheSources`, `TestScriptRemovesATemporaryPath`, `TestLaterEdgeOverwritesATemporaryFile` and `TestLaterEdgeRemovesAFileThatNoEdgeHasCreated` in `test/ninjaparity`. The case `script/listing` of the last is expected to fail.
