# operator-34: a damaged meta page of `raft.db` undoes the last confirmed change

Ids: operator-34. Tier 1. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** After one flipped bit in the newer meta page, a sole controller started healthy without its last change, the removal of a share.

**Cause.** bbolt silently uses the older meta page. A sole voter, a start with `--trust-disk` and a restore all rely on the file as it is loaded.
A damaged element count in the log's last leaf page had the same effect, because the stored commit index can precede the last entry.

**Fix.** An empty transaction follows each one before it counts as synced, so both meta pages describe every confirmed change. The log's bucket stores its last index, and a shorter log counts as damaged.
Refusing every wrong meta checksum was rejected: a torn write of an unconfirmed transaction would then stop a sole controller for good.

**Test.** `TestDamagedMetaPageLosesNoEntry`, `TestDamagedElementCountLosesNoEntrySilently`, `TestDamagedMetaPageOfAnEarlierReleaseIsRefused` and `TestTornMetaPageUndoesOnlyTheUnconfirmedTransaction` (internal/control/consensus).

**Cost.** The second transaction added 0.30 ms to a write of 0.48 ms (medians of 300, on a shared host).
In a file of an earlier release, a torn meta page cannot be told from a damaged one, so both count as damage.
