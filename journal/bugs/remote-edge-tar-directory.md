# remote-edge-tar-directory: `tar` fails on a directory that the node has not fetched

Ids: remote-edge-tar-directory. Tier 1. Status: fixed

**Found by** a tester of e7aa48992. 48a97fea has it too.

**Symptom** In a `--remote` program, `tar -cf - tree` exited with 1 and "file changed as we read it". A plain edge then ran again on the client, but a script that handled the status wrote a wrong output. A directory's link count grew too, from 2, which Perl's `File::Find` can take for a leaf: a tester of 6d2c6a85 got incomplete lists that way, also from Bazel's actions.

**Cause** The node adds a directory's entries to the lower layer while `tar` reads them, which changes the directory's ctime, size and link count. The kernel also copies it to the upper layer for a write at any depth below it. The fix of [bazel-tar-input-directory](bazel-tar-input-directory.md) covers only tests and actions.

**Fix** The agent [answers the stat family](remote-edge-omits-files-of-one-file-system.md) of these commands, now also on the disk. A directory whose attributes and entries the command has not changed keeps the ctime and size of its first status. Its link count is 1, as on Btrfs and as the overlay shows for a changed one.

The rule of tests and actions, which fetches all entries of a directory that is opened with `O_NOFOLLOW`, was rejected. `find` and `tar --exclude` would upload files that they never read, against [Secrets](../../docs/security.md#secrets).

**Test** `TestDirectoryChangesOnlyIfAnEdgeChangesIt`, under three kinds of account, `TestDirectoryChangesOnlyIfAnEdgeOnTheDiskChangesIt` and `TestLinkCountOfADirectoryIsStableAndHidesNoSubdirectory`.

**Cost** One `readlink` and one `lstat` for each status of a directory. A command on the disk now pays for the answered calls too; that was not measured separately.
