# make-response-file-loses-stdin: the input `-` in a response file compiles an empty source
Ids: make-response-file-loses-stdin. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** The object lacks its symbols, with exit code 0.

**Cause.** The arguments were searched before response files and `-Wa,` lists were expanded.

**Fix.** The expanded words are searched too, and [any read discards the run](make-preprocessor-loses-stdin.md).

**Test.** `TestGeneratedRecipesEqualThoseOfMake` (test/makepool).
