# final-13: after a new `PRE_LINK` step, every build linked

Ids: final-13. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** A link had used `memory.ld` on the pool. After the user added a step that wrote that file, the program was linked in every build.

**Cause.** The fix of [clients-46](clients-46.md), which was never released, made the changed command inherit a file that it now wrote.

**Fix.** A changed command does not keep an inherited file that is written during its run. It runs once more, in case that was an edit.

**Test.** `TestChangedCommandThatWritesAnInheritedInputCausesOneFurtherBuild` in `test/ninjaparity`.

**Cost.** If it was an edit, later edits of that file do not run the edge until it has run on the pool again, as under Ninja.
