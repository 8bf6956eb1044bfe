# clients-52: an edit during the regeneration of the manifest is never built

Ids: clients-52. Tier 1. Status: equal to Ninja

**Found by** an independent model that tested the clients.

**Symptom.** `CMakeLists.txt` was saved while CMake ran. All later builds had no work, and the program kept the old definition.

**Cause.** `findOutputReason` applied no further reason to an edge with `generator`.

**Fix.** The next invocation runs the edge of the manifest again if an input outside the build directory has changed during its run. An input inside does not count: CMake rewrites several there, and an unobserved write cannot be told from an edit.

**Failed attempt.** The same rule for every edge with `generator` caused [final-23](final-23.md).

**Test.** `TestEditDuringTheRegenerationIsBuilt` and `TestGeneratorThatRewritesItsSourceRunsOncePerBuild` in `test/ninjaparity`. The case `inSource` of the first is expected to fail, as is `TestEditDuringARegenerationWithAStampIsBuilt`.

**Cost.** A generator that rewrites a source runs once more ([final-12](final-12.md)). A new input of the manifest is not covered ([final-15](final-15.md)).

**End of clients-52.** Equal to Ninja, by [the rules for rebuilds](../rebuild-rules.md): `TestScriptRunsWhenNinjaRunsIt`.

**End.** Equal to Ninja: see [rebuild-rules](../rebuild-rules.md), which names the present test.
