# operator-62: `trace -o` left the old content under a file's other hard links

Ids: operator-62. Tier 3. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** The other link kept the previous trace.

**Cause.** The rename of [operator-60](operator-60.md).

**Fix.** That of operator-60.

**Test.** `TestOutputFileKeepsItsLinksAndDescriptors` (internal/cli).

**Cost.** That of operator-60.
