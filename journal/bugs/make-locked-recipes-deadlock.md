# make-locked-recipes-deadlock: recipes under one lock hang the build
Ids: make-locked-recipes-deadlock. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** More `flock LOCK $(CC)` recipes than cores hung for good.

**Cause.** The holder of the lock waited for its lent token, which a recipe had that waited for the lock.

**Fix.** A job's progress no longer depends on a token. It continues on credit if a core is idle, and one does each second in any case. See [Tokens, input and endings](../make-parity.md).

**Test.** `TestJobContinuesWithoutItsToken` (test/makepool).

**Cost.** Local recipes can outnumber the cores by one for each second in which none ends.
