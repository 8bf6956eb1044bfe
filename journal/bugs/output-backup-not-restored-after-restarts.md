# output-backup-not-restored-after-restarts: restarted holders did not restore an output

Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** After both holders of an output had restarted, neither restored a lost copy.

**Cause.** The duty was only in memory.

**Fix.** A pin record of kind 4 stores it. Earlier releases skip that record as damaged, so the store keeps format 2.

**Test.** `TestHoldersRestoreABackupAfterAllHaveRestarted` (internal/store/artifact).

**Cost.** One more append of 53 bytes for each copy, without `fsync`.
