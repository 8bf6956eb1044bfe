# condition-reads-wrong-cpp-variable: a condition reads another variable of the same name

Ids: condition-reads-wrong-cpp-variable, J22. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** Even at `-O0`, a condition or logpoint silently read a global in place of an inherited static member, a static variable around a lambda, a parameter of a template or a using declaration. `object.member` could read the static member of another class of that name.

**Cause.** Globals were ranked by the prefix of their names. The lookup knew no base classes, enclosing functions, template parameters or imports.

**Fix.** [Names are resolved scope by scope](../native-names.md). A static variable that Clang 14 attributes to no function (J22) is now ambiguous with a global one, not taken for it.

**Test.** `TestGeneratedNamesHaveTheValuesOfTheProgram` in internal/exec/breakpoints.
