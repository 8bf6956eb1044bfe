# final-4: a removal by the user is taken for that of a target of Ninja

Ids: final-4. Tier 1. Status: equal to Ninja

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** If you run a target with Ninja itself and then remove a directory in the build directory, a remote edge that has used the directory is not run again, as under Ninja.

**Cause.** `acceptRemovalsByNinja` cannot date a removal, so any dependent edge that Ninja has run explains it. d0559017 misses the removal too.

**Failed attempt.** In that of [final-5](final-5.md), an edge of Ninja explained a removal only if its command spelled it out, or if it recurred after another run of its creator. Those rules caused [files-15](files-15.md) and [files-13](files-13.md), and were reverted. Counting every removal would bring back [files-7](files-7.md).

**Test.** `TestUserRemovesAUsedDirectoryAfterATargetOfNinja` in `test/ninjaparity` allows the failure.

**End of final-4.** Equal to Ninja, by [the rules for rebuilds](../rebuild-rules.md): `TestChangeDuringAnUnobservedBuildFollowsNinjasRule`.

**End.** Equal to Ninja: see [rebuild-rules](../rebuild-rules.md), which names the present test.
