# operator-58: `trace -o` changed the owner and group of an existing file
Ids: operator-58. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of operator-50 to operator-55.

**Symptom.** An overwritten file got the owner and group of the writer.

**Cause.** The fix of operator-55 renamed a temporary file over it, and kept only the mode.

**Fix.** The first fix copied the owner and group. That of [operator-60](operator-60.md) replaces it, and writes in place.

**Test.** `TestOutputFileKeepsItsOwner` (internal/cli).

**Cost.** That of operator-60.
