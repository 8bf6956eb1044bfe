# files-55: an unused, excluded SDK withholds a public precompiled header of GCC
Ids: files-55. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** A project precompiles `<stdio.h>` and `<stdlib.h>`, and excludes its link to an unused SDK with an `.allstopignore` and its own libc headers. An incremental compilation runs on the client: "it may be a precompiled copy of sdk/include/endian.h". Release d0559017 uses the pool.

**Cause.** Since the fix of [files-47](files-47.md), `findScannedFiles` also matches base names in the trees that are searched once.

**Fix.** None was attempted.

**Test.** The expected failure `TestExcludedCopyOfASystemHeaderDoesNotWithholdAGCCHeader` (internal/client/userfiles).

**End.** Fixed by [the rules of exclusion](../exclusion.md); that entry names the test.
