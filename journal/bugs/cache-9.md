# cache-9: a damaged input poisoned the cache, and a misplaced record was a hit

Ids: cache-9, cache-12. Tier 1. Status: fixed

**Found by** an independent model that tested the cache and access to files.

**Symptom** A bit that flipped in a node's copy of a header gave a wrong object, for all users. A record file with another record's content gave another user's result.

**Cause** A copy was verified once for each build, before its first use. An entry did not contain its key.

**Fix** After each command, the node verifies the checksum of every file that the command has read. On a mismatch it discards the result and the copy, and runs the command again. An entry has its key inside its checksum. The action cache went from version 3 to 4.

**Test** `TestInputThatIsDamagedDuringABuildGivesNoResult` in `test/userfiles`, and `TestRecordOfAnotherKeyIsAMiss` in `internal/exec/actioncache`.

**Cost** Each run reads its inputs, including the compiler, once more from the page cache.

The script of cache-12 looks for records in `cache/v3`, so its setup fails with version 4. With `cache/v*` it exits with 0.
