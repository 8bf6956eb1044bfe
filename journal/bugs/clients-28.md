# clients-28: an unrelated broken target prevented every Meson test

Ids: clients-28. Tier 2. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** `allstop test` ran nothing, where `meson test` passed.

**Cause** That of [clients-23](clients-23.md).

**Fix** The same.

**Test** `TestMesonBuildsExactlyTheDependenciesOfItsTests` in `test/suites`.
