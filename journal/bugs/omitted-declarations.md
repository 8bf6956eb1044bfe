# omitted-declarations: a name whose declaration the compiler omits reads an outer variable

Ids: omitted-declarations, cpp-name-still-falls-back-to-global. Tier 1. Status: partly fixed (not the three cases below)

**Found by** the tester of 78f4bc15.

**Symptom.** If a global has the same name, a condition reads it in place of a `static constexpr` member of a template that GCC has folded, a using declaration in a template, or a parameter that only a partial specialization has. GDB does so too. So did a static member in a friend that is defined in its class, and one that the unit does not use.

**Cause.** The debug information has no trace of those declarations, and has such a friend in the namespace.

**Fix.** A name no longer passes a scope that may have omitted it. It is an error that gives the qualified spelling:

| Scope | Refused without a qualifier |
|---|---|
| A class template, or with GCC a class that derives from one | Every name of an outer scope |
| With GCC, a class template | Its inherited static members and enumerators, also after `.` or `::` |
| With GCC, a function in a template | A name that is not local, if another namespace of the unit has it too |
| Any class | An outer name, if the symbol table has a static member of that name |
| An inline function | A static member of a parameter's class |

**Still open.** Two programs with different meanings have the same entries here, and the error would leave no way to name the variable, or refuse most names:

- A using declaration of a template hides a local variable, or takes the name of an enclosing namespace to hide a member.
- A constant of a template hides a data member of its base.
- The program does not use the inner declaration at all, such as a constant or an enumeration of a namespace, so the compiler drops it.

**Test.** `TestOmittedDeclarationDoesNotExposeAnOuterName` and `TestNameWithAMisleadingScopeIsAnError` in internal/exec/breakpoints. `TestUsingDeclarationInATemplateHidesALocalVariable` is expected to fail.

**Cost.** In a method of a class template, a global needs its `::`.
