# clients-7: nodes kept the old content after a write through a shared mapping

Ids: clients-7. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** A failing test passed, because a second write to a dirty page changes no time, and the digest was remembered.

**Cause** An equal stamp was trusted, whenever the file had been hashed.

**Fix** Before it hashes a file, the client or the node asks for a read lease, which the kernel refuses while there is a writer. Such a file is hashed at each use and never remembered. Where leases are unavailable, it writes the dirty pages back, after which a write changes the times.

**Test** `TestWriteThroughAMappingChangesTheFact` in `internal/client/userfiles`.

**Cost** Two system calls for each file that is hashed; not measured.

Writing back every file was rejected, since it would flush a fresh checkout. A tmpfs has no clean pages, and maps a page writable at its first read, so even a mapping that opens and closes between two builds can leave no trace. Files on tmpfs, ramfs and hugetlbfs are therefore hashed at every use, which `TestMappedWriteOnATmpfsChangesTheFact` checks. A Ninja scan also hashes those that remote edges have used, and then saves no snapshot; that part has no test.
