# final-15: an edit of a new input of the manifest during the regeneration is not built

Ids: final-15. Tier 1. Status: equal to Ninja

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** The user adds `add_subdirectory(tool)`, and saves `tool/CMakeLists.txt` while CMake runs. Later builds have no work, and the program has the old definition.

**Cause.** The fix of [clients-52](clients-52.md) examines only the inputs in the old manifest. d0559017 has the bug too.

**Fix.** None was attempted. Comparing the new inputs with the start of the run would need the exceptions for a generator's own writes, without which it runs in every build ([final-12](final-12.md)).

**Test.** `TestEditOfANewManifestInputDuringTheRegenerationIsBuilt` in `test/ninjaparity` is expected to fail.

**End of final-15.** Equal to Ninja, by [the rules for rebuilds](../rebuild-rules.md): `TestScriptRunsWhenNinjaRunsIt`.

**End.** Equal to Ninja: see [rebuild-rules](../rebuild-rules.md), which names the present test.
