# files-30: linked packages make builds with a compiler wrapper very slow

Ids: files-30. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** With 60 packages that all link to each other, a build took 108 s instead of 0.9 s.

**Cause.** The fix of [files-20](files-20.md), which was never released, examined and recorded a path through every link, for each header of each edge.

**Fix.** That of [files-28](files-28.md).

**Test.** `TestStateDoesNotGrowWithTheLinksBetweenPackages` in `test/ninjaparity`.
