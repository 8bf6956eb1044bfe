# core-57: a timeout had the exit code of a usage error

Ids: core-57. Tier 3. Status: fixed

**Found by** an independent model that tested the core.

**Symptom** With the thread's node suspended, `allstop restart` exited with 2, although the restart could still take effect.

**Cause** The timeout had the code `FAILED_PRECONDITION`, which means a refusal. A search of all uses of that code found the same mistake in `controllers add`,
for a controller that has not caught up within a minute.

**Fix** Both return `DEADLINE_EXCEEDED`, so the exit code is 3. Clients do not repeat a request after that code.

**Test** `TestRestartThreadReachesOwner` in `internal/control/debugserver`. `controllers add` has no test, because its timeout takes a minute. On a real pool it exited with 2 before the fix, and with 3 after it.

**Cost** None.
