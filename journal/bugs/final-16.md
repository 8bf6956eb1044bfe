# final-16: a copied checkout with a compiler wrapper misses a new header

Ids: final-16. Tier 1. Status: equal to Ninja

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** A wrapper supplies `-I../first`. After `cp -a` of the built checkout, a new `first/settings.h` in the copy hides a header, and the build leaves a stale program.

**Cause.** The fix of [clients-47](clients-47.md) relocates only the paths that a node has observed, so `findNewProjectHeader` indexes the original. d0559017 has the bug too.

**Fix.** None was attempted. The recorded roots and files of local compilations would have to be relocated, including the hashes of their links.

**Test.** `TestNewHeaderInACopiedCheckoutWithACompilerWrapperHidesAnother` in `test/ninjaparity` is expected to fail.

**End of final-16.** Equal to Ninja, by [the rules for rebuilds](../rebuild-rules.md): `TestScriptRunsWhenNinjaRunsIt`.

**End.** Equal to Ninja: see [rebuild-rules](../rebuild-rules.md), which names the present test.
