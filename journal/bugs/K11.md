# K11: a batch trusts the fsync after a failed one of a directory

Ids: K11. Tier 1. Status: fixed

**Found by** the project's own review of its assumptions

**Symptom** None seen: an earlier attempt with real errors did not reproduce it in six runs. With an injected error, the store confirmed a copy whose directory entry only a failed fsync had covered. No new attempt with a real disk was made.

**Cause** After a failed fsync the kernel may drop the dirty entries, and lets the next call succeed. The store handled that for files, but not for the directories of objects and pins.

**Fix** Each directory counts its failures. A copy or pin file that got its name before the last one is rewritten and renamed before it is confirmed. A call also fails if a concurrent one has consumed the error.
The kernel's cache outlives the agent, so a failure also leaves an empty file beside the directory. The next process counts it for the copies that are older than that file, and for all pin files. A failed fsync of a pin file leaves it too.

**Test** `TestDirectoryEntryIsWrittenAgainAfterFailedFsync` and `TestDirectoryEntryIsWrittenAgainAfterFailedFsyncAndRestart` in `internal/store/artifact`.

**Cost** A directory fsync waits for concurrent ones. After a failure, each earlier file is copied once when it is synced. After a failure for pins, each start writes the synced pins again. A failure is forgotten only if the agent restarts and has also been unable to create that file.
