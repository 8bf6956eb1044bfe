# remote-program-has-node-owner: a `--remote` program has the ids of the node's account

Ids: remote-program-has-node-owner. Tier 1. Status: fixed

**Found by** testers of e7aa48992 and 6d2c6a85.

**Symptom** `tar` and `id` wrote `nobody`, or the account of the node, where the client's user belongs. The program of a client that is root got `EACCES` below a directory of mode 0.

**Cause** Only tests and actions ran in a user namespace with their client's ids.

**Fix** Every command but a known compiler, linker or archiver does. The ids are a part of its key in the cache, which also retires the earlier results.

**Test** `TestEdgeHasTheIDsOfItsClient`, under three kinds of account.

**Cost** Users with different ids no longer share the results of `--remote` programs; those were already tied to the project's path. The start of a command shows no difference in [the measurements](../listings-without-lookups.md#inode-numbers-in-listings).
