# breakpoint-slows-thread-creation: a breakpoint slows the creation of threads
Ids: breakpoint-slows-thread-creation. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** With a handler for `SIGTRAP`, starting 256 threads takes over 30 s.

**Cause.** Each trap in `pthread_create` resets the handler, and its restoration stopped all threads. So did `clone`.

**Fix.** Only `SIG_IGN`, whose restoration discards pending traps, still stops them. A thread that uses the action waits for all restorations instead, and a `clone` that shares the actions does not use it.

**Test.** `TestTrapsLeaveUnusualProgramsUnchanged/create_threads`, which counts the stops (internal/exec/breakpoints).
