# clients-50: a Meson test without dependencies built all targets

Ids: clients-50. Tier 2. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** With Meson 1.12, `meson test lint` built nothing and passed. `allstop test -R lint` built the whole project, and ran no test if an unrelated target was broken. It is a case of [clients-28](clients-28.md).

**Cause** An empty list of targets means the default ones. That is right for Meson 1.0, but 1.7.0 and 1.12 skip the build.

**Fix** Nothing is built if the build directory records Meson 1.7 or later. The source of 1.6 was not available, so that boundary comes from the description of Meson's pull request 15240.

**Test** `TestMesonTestWithoutDependenciesBuildsWhatItsVersionDoes` in `test/suites`.

**Cost** None.
