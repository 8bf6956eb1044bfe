# remote-program-sees-writable-directory: a directory with the mode 0555 has 0755 on a node

Ids: remote-program-sees-writable-directory. Tier 1. Status: fixed

**Found by** a tester of 69b156c4.

**Symptom** In a `--remote` program, `tar` and `cp -r` gave a read-only directory the owner's write permission.

**Cause** The agent needs that permission to fill the directory. Only a test left the pool for the difference.

**Fix** The stat family returns the client's permissions to a `--remote` program or an action. A write there already moved the command to the client. Moving it for a mere lookup was rejected, since some distributions have that mode on `/usr/bin`.

**Test** `TestEdgeSeesThatADirectoryIsReadOnly`.

**Cost** None.
