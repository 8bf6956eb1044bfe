# condition-takes-enumerator-as-unsigned: an enumerator is compared as unsigned

Ids: condition-takes-enumerator-as-unsigned. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** With `enum { LIMIT = 10 }` and `count = -1`, `count < LIMIT` was false.

**Cause.** An enumerator had the underlying type of its enumeration.

**Fix.** Arithmetic promotes an enumerator of C, and any value of an unscoped enumeration of C++, to `int` if all enumerators fit. Debug information does not say whether C++ has fixed the underlying type, so a value of `enum E : unsigned` is also promoted, which differs from the program beside a negative number.

**Test.** `TestLogpointHasTheValueOfTheProgram/enumerator_in_C` in internal/exec/breakpoints.
