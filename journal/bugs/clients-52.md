# clients-52: an edit during the regeneration of the manifest is never built

Ids: clients-52. Tier 1. Status: partly fixed (open for an in-source build, and for edits during two consecutive regenerations)

**Found by** an independent model that tested the clients.

**Symptom.** `CMakeLists.txt` was saved while CMake ran. All later builds had no work, and the program kept the old definition.

**Cause.** `findOutputReason` applied no further reason to an edge with `generator`.

**Fix.** The next invocation runs such an edge again if an input outside the build directory has changed during its run. An input inside does not count: CMake rewrites several there, and an unobserved write cannot be told from an edit.

**Test.** `TestEditDuringTheRegenerationIsBuilt` and `TestGeneratorThatRewritesItsSourceRunsOncePerBuild` in `test/ninjaparity`. The case `inSource` of the first is expected to fail.

**Cost.** A generator that rewrites a source runs once more ([final-12](final-12.md)). A new input of the manifest is not covered ([final-15](final-15.md)).
