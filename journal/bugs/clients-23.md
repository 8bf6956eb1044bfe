# clients-23: a dependency of a Meson test was not rebuilt

Ids: clients-23. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** A test passed on the stale output of an indexed custom target.

**Cause** `allstop test` built `all` and `meson-test-prereq`, whereas Meson builds the `depends` of the selected tests.

**Fix** It brings the manifest up to date, and then builds those targets, or the default ones if there are none.

**Test** `TestMesonBuildsExactlyTheDependenciesOfItsTests` in `test/suites`.

**Cost** The manifest is read twice, and the snapshot of a build without work is not reused. Not measured.
