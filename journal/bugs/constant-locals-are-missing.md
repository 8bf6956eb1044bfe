# constant-locals-are-missing: `Locals` omits a variable that is optimized to a constant

Ids: constant-locals-are-missing. Tier 3. Status: fixed

**Found by** the first run of `TestGeneratedLocalsHaveTheValuesOfTheProgram`.

**Symptom.** At `-O2`, `Locals` lacked `expected` after `int expected = 3;`, and a parameter that every caller passes the same constant. An expression had their values.

**Cause.** GDB's `-stack-list-variables` skips the symbols that have a constant in place of a location.

**Fix.** The names that `info args` and `info locals` print are added. They run without pretty-printers and elements.

**Test.** `TestLocalsIncludeAVariableThatIsOptimizedToAConstant` (test/native).

**Cost.** Two more commands of GDB for each request of `Locals` or of a child of it, each a round trip to the command's machine.
