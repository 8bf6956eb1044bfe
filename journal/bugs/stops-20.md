# stops-20: `allstop gdb` opened another test for the numeric name of one that had passed

Ids: stops-20. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of the build clock and the command line.

**Symptom.** With tests named 1 to 4, of which test 3 passed, `allstop gdb b-1 3` opened test 2.

**Cause.** The fix of [clients-48](clients-48.md) compared only the names of listed threads.

**Fix.** A number is also refused if the thread with that id has another numeric name. If that thread has a name of another kind, the number is its id, as documented.

**Test.** `TestNumberThatNamesAnotherThreadIsRefused` (internal/debug/debugger).

**Cost.** That of clients-48.
