# clang-extern-variable: with Clang, a condition cannot name a global of another file

Ids: clang-extern-variable. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** The name was "not visible".

**Cause.** Clang describes no `extern` declaration, and only one unit was searched.

**Fix.** If the symbol table has the name in a namespace on the way, the unit that defines it is searched.

**Test.** `TestGeneratedNamesHaveTheValuesOfTheProgram` in internal/exec/breakpoints.
