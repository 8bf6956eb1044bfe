# final-24: a manifest edge that patches its input fails all later builds

Ids: final-24. Tier 2. Status: fixed

**Found by** an independent model that tested the fix of [final-23](final-23.md). Ninja and release d0559017 do not have the bug.

**Symptom.** The edge of `build.ninja` patches a declared input outside the build directory. The first build succeeds. Later builds run the edge again, and `patch` fails.

**Cause.** Since the fix of [clients-52](clients-52.md), `findGeneratorReason` repeats the edge of the manifest if an input has changed during its run. It cannot distinguish the edge's own write from a user's edit.

**Fix.** None was attempted.

**Test.** `TestManifestEdgeThatPatchesItsInputRunsOnce` in `test/ninjaparity` is expected to fail.

**End of final-24.** Fixed, by [the rules for rebuilds](../rebuild-rules.md): `TestScriptRunsWhenNinjaRunsIt`.

**End.** Fixed: see [rebuild-rules](../rebuild-rules.md), which names the present test.
