# remote-edge-tar-directory: `tar` fails on a directory that the node has not fetched

Ids: remote-edge-tar-directory. Tier 1. Status: fixed for commands in a tmpfs; open for those on the disk

**Found by** a tester of e7aa48992. 48a97fea has it too.

**Symptom** In a `--remote` program, `tar -cf - tree` exited with 1 and "file changed as we read it". A plain edge then ran again on the client, but a script that handled the status wrote a wrong output.

**Cause** The node adds a directory's entries to the lower layer while `tar` reads them, which changes the directory's ctime and size. The fix of [bazel-tar-input-directory](bazel-tar-input-directory.md) covers only tests and actions.

**Fix** The agent already [answers the stat family](remote-edge-omits-files-of-one-file-system.md) of these commands. A directory that is absent from the upper layer has not been changed by the command, so it keeps the ctime and size of its first status.

The rule of tests and actions, which fetches all entries of a directory that is opened with `O_NOFOLLOW`, was rejected. `find` and `tar --exclude` would upload files that they never read, against [Secrets](../../docs/security.md#secrets).

**Open** A command on the disk, which has outgrown its tmpfs or runs before Linux 6.6, gets the kernel's statuses. A directory's link count still grows as its subdirectories are added, and its ctime changes with the first write anywhere below it.

**Test** `TestDirectoryChangesOnlyIfAnEdgeChangesIt`, under three kinds of account. `TestDirectoryChangesOnlyIfAnEdgeOnTheDiskChangesIt` is an expected failure.

**Cost** One `readlink` and one `lstat` for each status of a directory; not measured. An archive that a node makes for a client of root names the owner `nobody`, unless `tar` has `--owner` and `--group`. That was so before on a node that had the files; on any other, the failure hid it by moving the edge to the client.
