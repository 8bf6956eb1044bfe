# action-leaves-unreadable-file: an action fails if it leaves a file without read permission

Ids: action-leaves-unreadable-file. Tier 2. Status: fixed

**Found by** a tester of 69b156c4, who was not root.

**Symptom** Bazel exited with 34 if an action with a platform property left any such file, or if any action left one in a directory output.

**Cause** The agent and the client opened those files with the permissions that the action had given them.

**Fix** Both give the owner the permission to read, as Bazel does. An output has no mode but the permission to execute.

**Test** `TestActionWithAPropertyMayLeaveUnreadableFiles` and `TestUnreadableEntriesOfAnOutputDirectoryAreCollected`.

**Cost** One more `lstat` for each file of an action on the node, and for each output on the client.
