# test-gets-extra-variable: a test has `PYTHONDONTWRITEBYTECODE`

Ids: test-gets-extra-variable. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom** On a node, a test had that variable although the user had not set it.

**Cause** Tests took all variables of compilations, to which Allstop adds it.

**Fix** A test gets only the variables that the user has.

**Test** `TestTestGetsNoVariableThatItsUserLacks`.

**Cost** Python's bytecode is now an output, as under `ctest`.
