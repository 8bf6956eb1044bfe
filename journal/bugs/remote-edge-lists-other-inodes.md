# remote-edge-lists-other-inodes: `d_ino` differs from `st_ino` in a `--remote` program

Ids: remote-edge-lists-other-inodes. Tier 1. Status: fixed, except in a process that the command itself traces

**Found by** a tester of e7aa48992.

**Symptom** A listing showed other inode numbers than `stat`, for directories and for files that the node had not fetched. `find -samefile` relies on them. A Bazel action had that too.

**Cause** The kernel lists the numbers of placeholders and of the layers' own directories.

**Fix** The agent answers `getdents64`, as for a test. An entry that the command has looked up gets the number of its status. Any other must not be looked up, and gets a number that is reserved for its path until its first status.
The reply needs a ptrace stop, so a thread with another tracer gets the kernel's numbers.

**Test** `TestListingShowsTheInodeNumbersOfStat`, cold and warm under three kinds of account, and `TestEdgeListsADirectoryUnderItsOwnTracer`. `TestListingUnderATracerOfTheEdgeShowsTheInodeNumbersOfStat` is an expected failure.

**Cost** A program that only lists directories takes [about twice as long](../listings-without-lookups.md#inode-numbers-in-listings).
