# signals-3: with a pool, Ctrl-C stayed disabled after the console command had exited

Ids: signals-3. Tier 2. Status: fixed

**Found by** an independent model that tested interrupts and timeouts.

**Symptom** While another local edge outlasted SIGINT, no number of Ctrl-C ended Allstop.

**Cause** The fix of [clients-57](clients-57.md) caught SIGINT until `RunJob` returned. After an interrupt with a pool, that waits for all local commands.

**Fix** The code that starts the console process catches SIGINT only until that process has ended.

**Test** `TestRepeatedInterruptEndsTheClientAfterTheConsoleCommand` in `test/ninjapool`.

**Cost** None.
