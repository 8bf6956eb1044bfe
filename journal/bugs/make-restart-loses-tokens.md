# make-restart-loses-tokens: a restart loses the tokens
Ids: make-restart-loses-tokens. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** The build hung after a `restart` of the thread `make`.

**Cause.** The killed Make kept its tokens, and the waiters of its calls took every later loan.

**Fix.** Make gets `SIGTERM` and returns them, and [no job depends on one](make-locked-recipes-deadlock.md). Tokens of a Make that gets `SIGKILL` still cost width.

**Test.** `TestRestartRemovesThePartialTargetAndKeepsTheTokens` (test/makepool).
