# clients-39: the first build after an upgrade destroyed edits in an ExternalProject

Ids: clients-39. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** In a build directory of d0559017, every step of an ExternalProject ran again. The download deleted the edited sources, or the patch was applied twice and every later build failed.

**Cause** The fix of [ninja-4](ninja-4.md) invalidated every line of `.ninja_log`, on the wrong assumptions that every command can run twice and that a killed command leaves no trace.

**Fix** `migrateStateV2` invalidates only an edge that has a record in `.ninja_deps`, ran on the pool, answered an edit during its previous run, or has an output in the build directory that is newer than its line. It leaves an edge alone whose output outside the build directory is newer than its line.
A local script without any of these signs is judged by the ordinary rules. That includes a killed one that Ninja had last completed, if `ninja -t restat` has run since.

**Test** `TestMigrationDoesNotRepeatLocalScripts` and `TestMigrationKeepsAnEditedOutputInTheSourceDirectory` in `test/ninjaparity` failed before the fix. `TestMigrationRepeatsCompilations` and the unchanged `TestWrongOutputOfARelease` in `test/upgrade` cover what must still run.
