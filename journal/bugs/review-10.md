# review-10: `--env` did not reach the build of Meson's tests

Ids: review-10. Tier 1. Status: fixed

**Found by** an independent model that read the code against its dependencies.

**Symptom** `allstop test --env` rebuilt the project without those variables, and tested other programs.

**Cause** `buildMesonTests` replaced the options that had them.

**Fix** It passes them on.

**Test** `TestMesonBuildsWithTheVariablesOfTheTests` in `test/suites`.

**Cost** None.
