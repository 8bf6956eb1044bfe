# clients-21: a test passed although its program had the literal name of a withheld variable

Ids: clients-21. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** At `-O2`, a program that read `STRICT` passed on a node, and failed under ctest.

**Cause** The search matched only whole words of `.rodata`. Linkers merge a string into the end of another, and compilers put short strings into operands.

**Fix** For a program of the project that calls `getenv`, the end of a constant counts, and so do the first 4 or 8 bytes of a name in `.text`. Shorter operands, as on arm64, belong to the rest of [review-1](review-1.md).

**Test** `TestVariableThatAnOptimizedProgramNamesChangesNoOutcome` in `test/suites`.

**Cost** The client reads the code of such programs once in a suite.
