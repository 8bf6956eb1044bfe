# clients-44: SIGTERM left a console command running

Ids: clients-44. Tier 2. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** After SIGTERM to `allstop ninja` alone, a console edge or the regeneration went on and wrote its output after the exit. The next build could then run a second generator beside it.

**Cause** `LocalExecutor.runOnConsole` signalled only the shell, and waited only for that.

**Fix** As Ninja does, it sends a console command no signal, waits for it, and then removes its changed outputs.

**Test** `TestTerminatedBuildWaitsForItsConsoleCommand` in `test/ninjaparity`.

**Cost** To end a console command that does not end by itself, SIGTERM must go to the process group, as with Ninja.
