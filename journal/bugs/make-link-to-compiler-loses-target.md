# make-link-to-compiler-loses-target: a link to the compiler loses its target triple
Ids: make-link-to-compiler-loses-target. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** `riscv64-linux-gnu-clang`, a link to `which clang`, compiled for x86-64.

**Cause.** The launcher scripts, which [tracing](../make.md) has since replaced.

**Fix.** `which` finds the compiler itself, and a node gets the call's own `argv[0]`.

**Test.** `TestRecipesSeeTheUsersPathAndCompiler` (test/makepool).
