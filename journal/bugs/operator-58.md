# operator-58: `trace -o` changed the owner and group of an existing file
Ids: operator-58. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of operator-50 to operator-55.

**Symptom.** An overwritten file got the owner and group of the writer.

**Cause.** The fix of operator-55 renamed a temporary file over it, and kept only the mode.

**Fix.** The temporary file gets the owner and group. If that fails, the file is written in place.

**Test.** `TestOutputFileKeepsItsOwner` (internal/cli).

**Cost.** The replacement of another user's file is not atomic.
