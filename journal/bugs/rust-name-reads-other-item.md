# rust-name-reads-other-item: a name in Rust reads another item

Ids: rust-name-reads-other-item. Tier 1. Status: fixed

**Found by** the tester of 78f4bc15.

**Symptom.** A name read the static of a parent module instead of an imported one or the function's own, an unrelated static instead of a constant, and the guard's reference instead of a pattern's binding.

**Cause.** Rust got the scopes of C++, and a name that no scope had was taken for the only one elsewhere.

**Fix.** The search covers the function's items and its module. No unqualified name is taken from a scope that is not visible, in C++ either; the error suggests it. The two variables of a guard are an ambiguity.

**Test.** `TestNamesInRustStayWithinTheirModule` in internal/exec/breakpoints.
