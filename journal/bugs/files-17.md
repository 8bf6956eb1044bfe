# files-17: the migration repeated an edge whose output a later edge had patched

Ids: files-17. Tier 1. Status: fixed

**Found by** an independent model that tested the fix of [clients-39](clients-39.md).

**Symptom** The first build after an upgrade from d0559017 unpacked an archive again, and so deleted the user's edits beside its declared output.

**Cause** `migrateStateV2` took every output that was newer than its line in `.ninja_log` for that of a killed command.

**Fix** A time within the logged run of an edge that needs or names the output does not count.

**Test** `TestMigrationDoesNotRepeatAnEdgeWhoseOutputALaterEdgeHasPatched` in `test/ninjaparity`.
