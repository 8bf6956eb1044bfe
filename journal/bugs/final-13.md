# final-13: after a new `PRE_LINK` step, every build linked

Ids: final-13. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** A link had used `memory.ld` on the pool. After the user added a step that wrote that file, the program was linked in every build.

**Cause.** The fix of [clients-46](clients-46.md), which was never released, made the changed command inherit a file that it now wrote.

**Fix.** That part of the fix of clients-46 was reverted: a changed command inherits no paths.

**Failed attempt.** Dropping a file that was written during the first run of the changed command left [final-20](final-20.md), and caused [final-21](final-21.md).

**Test.** `TestChangedCommandThatWritesAnInheritedInputCausesOneFurtherBuild` in `test/ninjaparity`.

**Cost.** clients-46 is open again for a changed command that cannot run on the pool.
