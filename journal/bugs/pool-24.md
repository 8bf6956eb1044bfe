# pool-24: a new node deleted foreign files in `lost+found`

Ids: pool-24. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of the pool's tools.

**Symptom.** Files in `cache/lost+found` of a foreign directory were deleted.

**Cause.** The fix of [stops-21](stops-21.md) ignored that name, whatever it contained.

**Fix.** It is ignored only if it is empty or inaccessible.

**Test.** `TestDataDirectoryWithForeignFilesIsRefused` (internal/node).

**Cost.** None.
