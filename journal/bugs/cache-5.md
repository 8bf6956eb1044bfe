# cache-5: a private key behind 4 KiB of certificates was sent

Ids: cache-5. Tier 1. Status: fixed

**Found by** an independent model that tested the cache and access to files.

**Symptom** A combined `server.pem` went to the nodes as a neighbor of `ca.pem`. So did a key after a byte order mark.

**Cause** Only the first 4 KiB were searched, and the header had to begin its line.

**Fix** `workspace.ContainsCredential` searches the whole file while it is hashed, also in UTF-16. Of object code it searches 64 KiB, because GnuTLS holds the keys of its self-tests. The stored digests went from version 1 to 2, since a remembered file is not searched again.

**Test** `TestExclusionsApplyByEveryPath/private_keys`, and `TestNoExcludedFileReachesAMembersDisk`.

**Cost** One substring search for each hashed byte; not measured. The first build after the upgrade hashes its files again.
