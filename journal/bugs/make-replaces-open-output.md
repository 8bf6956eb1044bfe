# make-replaces-open-output: an output that the recipe has open gets a new inode
Ids: make-replaces-open-output. Tier 1. Status: fixed

**Found by** a tester of the tracing of Make.

**Symptom.** After `{ gcc -MF a.d ...; echo extra; } >> a.d`, the second line was lost, with exit code 0.

**Cause.** A declared output was replaced without the check for other open descriptors.

**Fix.** It has that check, and the command then runs on the client. A file system without leases, such as NFS, still gets a new inode.

**Test.** `TestOutputThatTheRecipeHasOpenKeepsItsInode` (test/makepool).

**Cost.** One `open` and two `fcntl` calls for each replaced output.
