# make-launcher-crashes-under-ulimit: the launcher crashes under `ulimit -v`
Ids: make-launcher-crashes-under-ulimit. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** Go's runtime could not reserve its memory.

**Cause.** The launcher scripts, which [tracing](../make.md) has since replaced.

**Fix.** No launcher starts, and a call with a lower limit than Make's runs on the client. An explicit `allstop compile --` is still a Go program.

**Test.** `TestGeneratedRecipesEqualThoseOfMake` (test/makepool).
