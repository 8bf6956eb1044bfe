# threads-5: a step over the return of `main` hangs a build that has other threads

Ids: threads-5. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of the core. It is a regression of 8e2eb858, which was never released.

**Symptom** If `main` returns without joining a thread, a step over that return gives neither a stop nor the end of the build.

**Cause** The fix of [clients-34](clients-34.md) assumed that a build ends with `main`.

**Fix** That change is undone.

**Test** `TestStepOverTheEndOfMainStopsInAnotherThread` in `test/dap`.

**Cost** clients-34 is open again.
