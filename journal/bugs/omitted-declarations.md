# omitted-declarations: a name whose declaration the compiler omits reads an outer variable

Ids: omitted-declarations, cpp-name-still-falls-back-to-global. Tier 1. Status: open (the friend is fixed)

**Found by** the tester of 78f4bc15.

**Symptom.** If a global has the same name, a condition reads it in place of a `static constexpr` member of a template that GCC has folded, a using declaration in a template, or a parameter that only a partial specialization has. GDB does so too. A static member in a friend that is defined in its class did the same.

**Cause.** The debug information has no trace of those declarations, and has such a friend in the namespace.

**Attempt.** The friend is fixed: in an inline function, a static member of a parameter's class needs its qualifier. For the others, two programs with different meanings have the same entries. The safe side would refuse every unqualified global in and below templates, which I judged worse than this rare collision. No reviewer has checked that argument.

**Test.** `TestNameWithAMisleadingScopeIsAnError` in internal/exec/breakpoints. `TestConstantThatGCCOmitsDoesNotReadAGlobal` is expected to fail.
