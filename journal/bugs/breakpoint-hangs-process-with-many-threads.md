# breakpoint-hangs-process-with-many-threads: the first breakpoint stalls a process with many threads
Ids: breakpoint-hangs-process-with-many-threads. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** The first native breakpoint stalls a process with 1,000 threads for over 30 s.

**Cause.** After each event, each stopped thread interrupted all running ones again, and read the status of all others.

**Fix.** `processStop` interrupts each thread once, and a status is read once in each stop. The tracer takes all ready events before it asks the waiting threads again.

**Test.** `TestFirstBreakpointReachesAProcessWithManyThreads` (internal/exec/breakpoints).
