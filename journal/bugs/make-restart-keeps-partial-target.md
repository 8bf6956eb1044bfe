# make-restart-keeps-partial-target: a restart builds on a partial target
Ids: make-restart-keeps-partial-target. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** After a debugger's `restart` of the thread `make`, the build succeeds with a half-written target.

**Cause.** The restart sent `SIGKILL`.

**Fix.** It ends Make [as `allstop kill` does](make-kill-keeps-partial-target.md).

**Test.** `TestRestartRemovesThePartialTargetAndKeepsTheTokens` (test/makepool).
