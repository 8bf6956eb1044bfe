# partitions-9: a damaged inode stops an agent, and an unreadable copy fails reads

Ids: partitions-9, partitions-10. Tier 2. Status: fixed

**Found by** an independent model that tested network faults

**Symptom** One inode with a wrong checksum keeps the agent from starting. A copy with another owner fails every use on its node.

**Cause** The start returned any error of `lstat`, and only `ENOENT` and `EIO` counted as faults of a file.

**Fix** The start skips such a file, and treats an unreadable pin file like damaged records. Every error of a file except a lack of descriptors or memory takes the copy out of the index. The file stays until a verified copy replaces it, since deleting on `EACCES` could destroy all replicas after a wrong `chown`. A damaged inode can be neither removed nor replaced, so its successor is `DIGEST.substitute`. A pin file without read permission still stops the start, which loses nothing.

**Test** `TestUnreadableCopyIsReplaced`, `TestStoreOpensDespiteAnUnreadablePinFile` and `TestCopyWithADamagedInodeIsRestoredUnderAnotherName` in `internal/store/artifact`.

**Cost** The store may have one more kind of file name, which earlier releases ignore; its format version stays 2.
