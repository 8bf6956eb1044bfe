# interrupted-make-continues-script: a script continues after Ctrl-C in a local Make
Ids: interrupted-make-continues-script. Tier 3. Status: fixed

**Found by** a tester of the decision by real path.

**Symptom.** With an `.allstopignore`, `allstop make; next` ran `next`.

**Cause.** The client exited with 130, instead of dying of the signal.

**Fix.** It raises Make's `SIGINT`, `SIGTERM` or `SIGHUP` again.

**Test.** `TestClientDiesOfTheInterruptOfALocalMake` (test/makepool).
