# final-9: `--env NAME=$NAME` with a new value left a local script's output stale

Ids: final-9. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** After a build without `VERSION`, `VERSION=2.0 allstop ninja --env VERSION=2.0` had no work.

**Cause.** The fix of [clients-45](clients-45.md), which was never released, compared a new flag with the present environment, not with that of the last run.

**Fix.** The fix of clients-45 was reverted: any change of `--env` runs the edges again, and the state has nothing about inherited variables.

**Failed attempt.** A hash of each inherited variable in the state caused [final-17](final-17.md).

**Test.** `TestEnvFlagWithANewInheritedValueRepeatsALocalScript` in `test/ninjaparity`.

**Cost.** clients-45 is open again.
