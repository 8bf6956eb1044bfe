# files-15: the user's removal of a source is attributed to an `rm` that never ran

Ids: files-15. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** Ninja ran an edge with `rm` in a branch that was not taken. The user then removed that file, and the `--remote` edge that had read it stayed up to date.

**Cause.** The attempted fix of [final-5](final-5.md) took the text of a command as evidence of a removal, even of one after the end of that command.

**Fix.** That attempt, which was never released, is reverted whole. The cost is that final-2, final-4, final-5 and parts of files-7 and clients-8 are open again.

**Test.** `TestUserRemovesAFileThatAnEarlierCommandOnlyNames` in `test/ninjaparity`.
