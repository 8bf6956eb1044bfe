# make-recorded-script-stale-ccache: ccache misses a new compiler behind a recorded script
Ids: make-recorded-script-stale-ccache. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** A clean build got the objects of the old compiler.

**Cause.** The launcher scripts, which [tracing](../make.md) has since replaced.

**Fix.** There is no script, so a configuration records the compiler itself.

**Test.** `TestRecipesSeeTheUsersPathAndCompiler`, `TestCcacheNoticesANewCompilerBehindItsLink` (test/makepool).
