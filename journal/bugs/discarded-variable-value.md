# discarded-variable-value: a discarded constant reads as the ELF header

Ids: discarded-variable-value. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** With `--gc-sections`, `const int max_depth = 40` was 1179403647.

**Cause.** The linker leaves the address 0 in the debug information.

**Fix.** An address outside the module's loaded sections means that the variable is optimized out.

**Test.** `TestLogpointHasTheValueOfTheProgram/discarded_constant` in internal/exec/breakpoints.
