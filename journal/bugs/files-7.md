# files-7: After a build that removes its temporary directory, every later build fails

Ids: files-7. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds and test suites.

**Symptom.** One edge creates `work/`, a remote edge uses it, and a third removes it. The next build says "out/work changed", runs the second edge without the directory, and fails.

**Cause.** A regression of clients-8. A run records the directories that it has used, and no removal by a later edge was accepted.

**Fix.** At the end of a plan, a run forgets a directory that has vanished during the plan if a node has reported the removal, if a local command names the directory, or if it is in the build directory and a local job needs the edge. A scan does the same in the build directory after Ninja has run such an edge (`ninjabuild/changed_directories.go`).

**Test.** `TestLaterEdgeRemovesATemporaryDirectory` in `test/ninjaparity`. `TestNinjaRemovesATemporaryDirectoryOfTheSources` is expected to fail.

**Cost.** Local commands are not observed, so a removal by the user under the same conditions is taken for the build's own, and the edge stays up to date, as under Ninja. A removal outside the build directory still counts as the user's if Ninja ran the command, or if only a local script names the directory.

**Failed attempt.** That of [final-5](final-5.md) covered those removals if an edge had created the directory. It lost edits of the user ([files-13](files-13.md)), and was reverted.

**Second failed attempt.** That of final-5 applied only Ninja's rule to an edge whose temporary path was gone. It left stale outputs ([final-7](final-7.md)), and was reverted.

**End of files-7.** Fixed, by [the rules for rebuilds](../rebuild-rules.md): `TestNinjaRemovesATemporaryDirectoryOfTheSources`.

**End.** Fixed: see [rebuild-rules](../rebuild-rules.md), which names the present test.
