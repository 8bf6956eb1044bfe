# A condition cannot read local variables or members in DWARF 2

Ids: condition-fails-with-dwarf-2. Tier 3. Status: fixed

**Found by** a tester, with `gcc -gdwarf-2`.

**Symptom.** A condition or logpoint with a parameter fails with `cannot read address 0xffffffffffffffcc`. One with a member takes that for a bit field.

**Cause.** In that version, GCC describes the frame base by a location list, and the offset of a member by a program. The locator read only a single expression and a constant.

**Fix.** It reads both forms.

**Test.** The two rows for DWARF 2 in `TestLogpointHasTheValueOfTheProgram`, and the one in `TestComparisonConvertsAPointerToItsBaseClass` (internal/exec/breakpoints).

**Cost.** None.
