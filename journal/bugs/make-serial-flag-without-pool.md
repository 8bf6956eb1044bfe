# make-serial-flag-without-pool: a Makefile's `-j1` is overridden without a pool
Ids: make-serial-flag-without-pool. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** With `MAKEFLAGS += -j1`, recipes ran in parallel, and one copied an incomplete file.

**Cause.** The default `-j` was an argument, which overrides the Makefile.

**Fix.** It is in `MAKEFLAGS`, as with a pool.

**Test.** `TestMakefileCanDemandASerialBuildWithoutAPool` (test/makepool).
