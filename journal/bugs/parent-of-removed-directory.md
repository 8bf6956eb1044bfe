# parent-of-removed-directory: `../NAME` from a removed directory finds none of the user's files

Ids: parent-of-removed-directory. Tier 1. Status: fixed

**Found by** a tester of 07d32c84. 6d2c6a85 has it too.

**Symptom** After `mkdir d; cd d; rmdir ../d`, `../old.txt` was absent on a node, and an append to it did not reach the user's file.

**Cause** The agent joined the name to the text `d (deleted)` from `/proc`, found no such directory, and fetched nothing. The kernel does follow `..` from there.

**Fix** The leading `..` components of such a name are applied to that text, which has no links.

A second test found that `/proc/self/cwd/../NAME` and `/dev/fd/N/../NAME` still followed that text. A lookup now takes such a target of a link in `/proc` without following links, and may leave it through `..`.

**Test** `TestParentOfARemovedWorkingDirectoryHasTheFilesOfTheClient` and `TestParentOfARemovedDirectoryIsReachedThroughProc`.

**Cost** None.
