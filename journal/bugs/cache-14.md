# cache-14: a node granted the owner's permissions instead of the user's

Ids: cache-14, suites-10. Tier 1. Status: fixed

**Found by** independent models that tested the cache and the test runner.

**Symptom** A node ran an `as` of root with mode 754, which the user's own search skips. A test replaced a file of root that it may not write.

**Cause** A fact had the raw mode, and on a node the command owns every file. The client installed changes by a rename, and never asked the kernel.

**Fix** The client asks the kernel with `access`. It withholds a file whose execute permission differs for the user and the owner. It marks what the user may not write, or does not own, as write-protected.
A node ends a command that writes, removes, creates in, or asks for write access to such a path, and the command runs on the client. The client also checks each change, which covers cache hits.

**Test** `TestNodeGrantsOnlyTheUsersPermissions` in `test/ninjapool` (needs root).

**Cost** One or two more system calls for each fact; not measured. Such commands run on the client, also if root updates another account's file.

Sending the user's permissions as the owner's bits was rejected: `cp` of a file of root would then give a read-only copy.
