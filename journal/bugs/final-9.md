# final-9: `--env NAME=$NAME` with a new value left a local script's output stale

Ids: final-9. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** After a build without `VERSION`, `VERSION=2.0 allstop ninja --env VERSION=2.0` had no work.

**Cause.** The fix of [clients-45](clients-45.md), which was never released, compared a new flag with the present environment, not with that of the last run.

**Fix.** The run of a local script records a 32-bit hash of each `NAME=value` in its environment. A new flag must match one of those.

**Test.** `TestEnvFlagWithANewInheritedValueRepeatsALocalScript` in `test/ninjaparity`.

**Cost.** 4 bytes of state for each variable and local script. A reader of the state can test guesses of a value. A script that last ran under an earlier release runs again for any new flag, as in that release.
