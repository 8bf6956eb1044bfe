# type-unit-members: a condition cannot read a member of a type in a type unit

Ids: type-unit-members. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** With `-fdebug-types-section`, every member was missing.

**Cause.** References by signature were not followed.

**Fix.** They are, in DWARF 5. With DWARF 4, or together with split DWARF, such a member is still an explicit error.

**Test.** `TestLogpointHasTheValueOfTheProgram/type_unit` in internal/exec/breakpoints.
