# operator-38: the restore of a backup from before the upgrade refused the nodes that were added later
Ids: operator-38. Tier 1. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** After the documented steps, nodes that had replaced the original ones were refused as another pool's, with the only copies of synced artifacts.

**Cause.** The fix of [operator-11](operator-11.md) accepted a directory without `pool.json` only from a node in the restored state.

**Fix.** A trace segment that a restored build lists now proves the directory's pool. For a node without one, the empty file `pool.json.joined` shows that `pool.json` was deleted, as the steps ask.
A pool that began before its first marker accepts such a directory under any name, unless its traces are another pool's.

**Test.** `TestRestoreOfAReleasedBackupAcceptsLaterNodes` (test/upgrade).

**Cost.** An operator who deletes `pool.json` in another pool's directory is stopped only by its traces.
