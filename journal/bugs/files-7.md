# files-7: After a build that removes its temporary directory, every later build fails

Ids: files-7. Tier 2. Status: partly fixed (open if no edge has created the directory and only a script removes it, outside the build directory or under Ninja)

**Found by** an independent model that tested the fixes of Ninja builds and test suites.

**Symptom.** One edge creates `work/`, a remote edge uses it, and a third removes it. The next build says "out/work changed", runs the second edge without the directory, and fails.

**Cause.** A regression of clients-8. A run records the directories that it has used, and no removal by a later edge was accepted.

**Fix.** At the end of a plan, a run forgets a directory that has vanished during the plan if a node has reported the removal, if a local command names the directory, or if it is in the build directory and a local job needs the edge. All other removals, such as those under Ninja, follow the rules of [final-5](final-5.md), which also says why the rest has no fix.

**Test.** `TestLaterEdgeRemovesATemporaryDirectory`, `TestNinjaRemovesATemporaryDirectoryOfTheSources` and `TestScriptConsumesTemporaryFilesUnderNinja` in `test/ninjaparity`. `TestScriptRemovesAPathThatNoEdgeHasCreated` is expected to fail.

**Cost.** Local commands are not observed, so a removal by the user during such a plan is taken for the build's own, and the edge stays up to date, as under Ninja.
