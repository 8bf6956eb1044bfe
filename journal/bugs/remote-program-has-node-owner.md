# remote-program-has-node-owner: a `--remote` program has the ids of the node's account

Ids: remote-program-has-node-owner. Tier 1. Status: fixed, except in `allstop shell`, and for a file's group

**Found by** testers of e7aa48992 and 6d2c6a85.

**Symptom** `tar` and `id` wrote `nobody`, or the account of the node, where the client's user belongs. The program of a client that is root got `EACCES` below a directory of mode 0.

**Cause** Only tests and actions ran in a user namespace with their client's ids.

**Fix** Every command but a known compiler, linker or archiver does. The ids are a part of its key in the cache, which also retires the earlier results.

**Open** A tester of the fix showed that a shell on such a command still has the node's account, and that all files have the client's primary group. No fix was tried. `TestShellOnAnEdgeHasItsIDs` and `TestEdgeSeesTheGroupOfAFile` are expected failures.

**Test** `TestEdgeHasTheIDsOfItsClient`, under three kinds of account.

**Cost** An agent of root now needs user namespaces for these programs, as for tests and actions. Without them they run on the client, with the reason "no space left on device". With `--command-user root` it needs `CAP_SETFCAP` too, which the systemd unit does not grant. Users with different ids no longer share the results of `--remote` programs; those were already tied to the project's path. The start of a command shows no difference in [the measurements](../listings-without-lookups.md#inode-numbers-in-listings).
