# catch-line-hits-twice: a breakpoint on a catch clause hits twice
Ids: catch-line-hits-twice. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** At `g++ -O0`, the line of a `catch` hits twice for each exception.

**Cause.** The landing pad and the handler are in different blocks, and each block got a site.

**Fix.** In unoptimized code, a row that continues the line directly before it with a discriminator gets none, as in GDB.

**Test.** `TestBreakpointHitsOnceInEachPass` (internal/exec/breakpoints).
