# operator-24: the migration of a build directory of 0962a31 loses dependencies

Ids: operator-24. Tier 1. Status: fixed

**Found by** an independent model that tested upgrades.

**Symptom** After the upgrade, outputs that depend on a directory or on a link stayed stale.

**Cause** The migration accepted every listing and directory, and rebuilt `.ninja_deps` from the regular files alone, by their resolved paths.

**Fix** An edge that has listed a directory, or has one as an input, runs again. The record in `.ninja_deps` also has each used file by its path through each used link. Directories that d0559017 has already migrated are [rebuilt once](ninja-4.md).

**Test** `TestMigrationKeepsDependenciesOnDirectoriesAndLinks` in `test/upgrade`, on a directory that 0962a31 wrote.

**Cost** Those edges run once more.

**Wrong guesses and failed attempts** Recording the links themselves made unchanged edges run, since Ninja compares the time of a linked directory.
