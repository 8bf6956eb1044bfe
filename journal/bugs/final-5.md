# final-5: the second build empties a correct output, for a directory outside the build directory

Ids: final-5. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of final-1 and pool-10.

**Symptom.** If a local edge empties a directory outside the build directory that a `--remote` edge has listed, the next build runs that edge alone, and succeeds with a wrong output.

**Cause.** As in [final-1](final-1.md), the unobserved removal counts as the user's. d0559017 has the bug too.

**Failed attempt.** A run recorded which of its paths and listed entries had appeared during its own command or that of a prerequisite. A removal that a node reported, or that a later command spelled out, left the edge up to date. After any other, the creators ran again before the edge, and a removal that recurred was accepted. That passed the tests of this bug, [final-2](final-2.md), [final-4](final-4.md) and [files-7](files-7.md), but was reverted as worse than they are:

- A repeated creator destroyed edits of the user ([files-13](files-13.md)), or failed ([files-14](files-14.md)).
- The text of a command does not show that it has removed a file ([files-15](files-15.md)).

**Second failed attempt.** A run recorded its temporary paths: those that it had used or listed, and whose birth time or ctime lay in the command of a prerequisite. Once a later edge could have removed or overwritten one, only Ninja's rule applied to the edge, so no creator ran again. The removal of any other file was accepted if a node had reported it, or if a later command that spelled it out was running. That passed the tests of this bug, final-2 and files-7, but was also reverted as worse, because it left stale outputs:

- One removed scratch directory disabled all undeclared inputs of an edge, even without `--remote` ([final-7](final-7.md)).
- A source that the user had saved during a prerequisite counted as temporary ([final-10](final-10.md)).
- An unrelated glob of `rm` hid the removal of a source ([final-11](final-11.md)).

A removal by a script and one by the user during that script leave equal logs and file statuses. Only the observation of local commands could separate them, which is not built ([K5](K5.md)).

**Test.** `TestLaterEdgeEmptiesAListedDirectoryOfTheSources` in `test/ninjaparity` is expected to fail.

**End of final-5.** Fixed, by [the rules for rebuilds](../rebuild-rules.md): `TestLaterEdgeEmptiesAListedDirectoryOfTheSources`.

**End.** Fixed: see [rebuild-rules](../rebuild-rules.md), which names the present test.
