# stops-21: a new node refused an empty ext4 disk at `artifacts`

Ids: stops-21. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of the build clock and the command line.

**Symptom.** The node exited because of `artifacts/lost+found`.

**Cause.** The fix of [operator-67](operator-67.md) counted every entry.

**Fix.** It ignores that one.

**Test.** `TestDataDirectoryWithForeignFilesIsRefused` (internal/node).

**Cost.** None.
