# cloned-template-has-no-lines: no line of a cloned member template can have a breakpoint
Ids: cloned-template-has-no-lines. Tier 3. Status: fixed

**Found by** the seeded comparison of conditions with the values of a program.

**Symptom.** At `g++ -O2`, no line breakpoint hits in some instances of a member template.

**Cause.** GCC marks no statement after their entry. All rows counted only if the whole sequence lacked marks, which can hold several functions.

**Fix.** That is decided for each function.

**Test.** `TestBreakpointHitsOnceInEachPass` (internal/exec/breakpoints).
