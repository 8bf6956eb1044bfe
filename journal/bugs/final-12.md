# final-12: CMake ran again in every build

Ids: final-12. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** A configuration that incremented a number in one of its sources, or refreshed `.git/index`, ran in every build after one regeneration.

**Cause.** The fix of [clients-52](clients-52.md), which was never released, had no bound: the repeated run recorded the same changed path.

**Fix.** A generator that runs because an input changed during its last run records no changed path.

**Test.** `TestGeneratorThatRewritesItsSourceCausesOneFurtherRegeneration` in `test/ninjaparity`.

**Cost.** Such a generator runs once more than under Ninja. An edit during that second run is not built, as under Ninja, which is a remainder of clients-52.
