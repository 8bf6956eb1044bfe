# inline-static-in-library: a logpoint reads a library's unused copy of a static variable

Ids: inline-static-in-library. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** The static variable of an inline function read as 0 in a library, whose code used the program's copy.

**Cause.** Only globals were checked for an export, and by name.

**Fix.** Any variable at an address that a library exports is an explicit error, as the manual says of exported variables.

**Test.** `TestNameThatAnotherModuleMayDefineIsAnError` in internal/exec/breakpoints.
