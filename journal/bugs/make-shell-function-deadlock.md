# make-shell-function-deadlock: a compiler probe in `$(shell)` hangs the build
Ids: make-shell-function-deadlock. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** A Makefile with `cc-option` in its recipes hung for good.

**Cause.** The probe waited for a token, and Make returns none during `$(shell)`.

**Fix.** A job's progress no longer depends on a token. It continues on credit if a core is idle, and one does each second in any case. See [Tokens, input and endings](../make-parity.md).

**Test.** `TestJobContinuesWithoutItsToken` (test/makepool).
