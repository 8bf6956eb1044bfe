# final-4: a removal by the user is taken for that of a target of Ninja

Ids: final-4. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** If you run a target with Ninja itself and then remove a directory in the build directory, a remote edge that has used the directory is not run again, as under Ninja.

**Cause.** `acceptRemovalsByNinja` cannot date a removal, so any dependent edge that Ninja has run explains it. d0559017 misses the removal too.

**Fix.** The review of [final-5](final-5.md) replaces that function. An edge that Ninja has run explains a removal only if its command spells the removal out, or if the build has created the directory and its removal recurs.

**Test.** `TestUserRemovesAUsedDirectoryAfterATargetOfNinja` in `test/ninjaparity`.

**Cost.** If a script under Ninja removes a directory in the build directory that no edge has created, the edge now runs without it ([files-7](files-7.md)). Ninja 1.11 leaves the same evidence in both cases, and a stale output is worse than a failure.
