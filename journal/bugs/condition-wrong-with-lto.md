# condition-wrong-with-lto: after link-time optimization, all globals of one name are one variable

Ids: condition-wrong-with-lto. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** `count` in `lexer::advance` read `parser::count`.

**Cause.** Qualifiers and the files of declarations were read from the unit with the code, while the declarations are in other units.

**Fix.** A declaration is read in the unit that has it. [Names are resolved scope by scope](../native-names.md).

**Test.** `TestGeneratedNamesHaveTheValuesOfTheProgram` in internal/exec/breakpoints.
