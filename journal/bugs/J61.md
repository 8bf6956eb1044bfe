# J61: limits and colours do not reach a node
Ids: J61. Tier 3. Status: fixed

**Found by** the model that wrote `allstop make`.

**Symptom.** A recipe's `ulimit` had no effect on a call on the pool, warnings lost their colours, and CMake's Makefiles used no node.

**Cause.** A node has its own limits and no terminal, and the scripts in `PATH` missed absolute paths.

**Fix.** The tracer finds a compiler by any path, and a call with a lower limit than Make's runs on the client. If a compilation has warnings and its stderr is a terminal, the pool repeats it with `-fdiagnostics-color=always`, for the text alone.

**Test.** `TestWarningsOnATerminalHaveColors`, `TestGeneratedRecipesEqualThoseOfMake`, `TestCompilerIsFoundByAnyPath` (test/makepool).

**Cost.** Such a compilation runs twice on the pool, and both runs are cached. The warnings of a link stay plain.
