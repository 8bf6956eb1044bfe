# final-20: a changed command that later wrote an inherited file ran in every build

Ids: final-20. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** A link had used `memory.ld` on the pool, and then gained a script. After an edit made that script write `memory.ld`, always with the same content, every build linked.

**Cause.** The fix of [clients-46](clients-46.md), which was never released, made the changed command inherit the file. The first fix of [final-13](final-13.md) dropped it only in the first run of that command.

**Fix.** That part of the fix of clients-46 was reverted: a changed command inherits no paths.

**Test.** `TestChangedCommandThatLaterWritesAFormerInputBecomesUpToDate` in `test/ninjaparity`.

**Cost.** clients-46 is open again for a changed command that cannot run on the pool.
