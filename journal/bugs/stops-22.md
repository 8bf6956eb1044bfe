# stops-22: a new node destroyed foreign files named `views` or `pool.json`

Ids: stops-22. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of the build clock and the command line.

**Symptom.** Its first start in a foreign directory replaced them.

**Cause.** The fix of [operator-67](operator-67.md) checked only directories.

**Fix.** A file at any of those paths is refused too, unless it is an intact `pool.json`.

**Test.** `TestDataDirectoryWithForeignFilesIsRefused` (internal/node).

**Cost.** None.
