# files-16: a partial output of d0559017 outside the build directory survives the upgrade

Ids: files-16. Tier 1. Status: equal to Ninja

**Found by** an independent model that tested the fix of [clients-39](clients-39.md).

**Symptom** d0559017 was killed while an edge wrote `../table`. After the upgrade there is no work to do, as under Ninja, and the table has one of two rows.

**Cause** `migrateStateV2` does not repeat an edge whose output outside the build directory is newer than its line in `.ninja_log`.

**Fix** None. A killed command and the user's edit of a generated source leave the same files, logs and state. Repeating every edge repaired the first and destroyed the second, which was worse.
A copy in `.allstop/preserved` would keep the edit's bytes, but the build would still use a file that Ninja would not have replaced.
A stale `.ninja_lock` was considered as evidence. It dates the start of the last command, not the kill, and names no edge. Repeating an edge whose output was written within its logged duration after that time would repair the reproduction, but would destroy an edit in that interval, which lasts minutes for a download. It was not built. `docs/ninja.md` says which edges the migration repeats.

**Test** `TestMigrationRepairsAPartialOutputInTheSourceDirectory` in `test/ninjaparity`, an expected failure.

**End of files-16.** Equal to Ninja, by [the rules for rebuilds](../rebuild-rules.md): `TestMigrationTreatsThePartialOutputOfAScriptAsNinjaDoes`.

**End.** Equal to Ninja: see [rebuild-rules](../rebuild-rules.md), which names the present test.
