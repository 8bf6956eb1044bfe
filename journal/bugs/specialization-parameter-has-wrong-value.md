# specialization-parameter-has-wrong-value: the parameter of a partial specialization has the value of another

Ids: specialization-parameter-has-wrong-value. Tier 1. Status: fixed

**Found by** the tester of 78f4bc15.

**Symptom.** In `template <int Columns> struct Matrix<Columns, 1>`, `Columns` was 1 for `Matrix<3, 1>`. GDB prints the same. My own fix had caused this: e8326789 gave an error.

**Cause.** The entry of an instance has the parameters of the primary template, and nothing marks a specialization.

**Fix.** A parameter of a class template is an explicit error. One of a function template, which has no partial specializations, keeps its value.

**Test.** `TestNameWithAMisleadingScopeIsAnError` in internal/exec/breakpoints.
