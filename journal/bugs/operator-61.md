# operator-61: `trace -o` on a link to /dev/stdout unlinked the file behind stdout

Ids: operator-61. Tier 3. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** Later output of the job went to an unlinked file.

**Cause.** The rename of [operator-60](operator-60.md), which recognized a descriptor only by its path.

**Fix.** That of operator-60.

**Test.** `TestOutputFileKeepsItsLinksAndDescriptors` (internal/cli).

**Cost.** That of operator-60.
