# make-dies-under-nohup: Make dies of `SIGHUP` under `nohup`
Ids: make-dies-under-nohup. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** The build failed when the terminal closed.

**Cause.** The supervisor handles that signal, so its commands started with the default action.

**Fix.** Make inherits an ignored `SIGHUP` or `SIGINT`, and the client ignores them too.

**Test.** `TestRecipesInheritIgnoredSignals` (test/makepool).
