# action-replaces-file-with-directory: an action with a property fails if it replaces an input with a directory

Ids: action-replaces-file-with-directory. Tier 2. Status: fixed

**Found by** a tester of cae61b11. 6d2c6a85 has it too.

**Symptom** `rm a.txt; mkdir a.txt; echo y >a.txt/y` fails with "which is outside the directories that it may use on a node". Any other command moves to the client with that reason.

**Cause** The client's `canWrite` ascends only through absent paths, and a regular file has no access rights as a directory.

**Fix** A change below a file or link that an earlier change of the same report replaces with a directory needs the permission to write that file. Ascending through any file or link was rejected, since a report could then write through a link that stays.

**Test** `TestEdgeReplacesAnInputFileWithADirectory` and `TestActionWithAPropertyReplacesAnInputFileWithADirectory`.

**Cost** None.
