# chmod-changes-directory-time: a directory gets the present time if a command on a node changes its mode

Ids: chmod-changes-directory-time. Tier 1. Status: fixed

**Found by** a tester of 69b156c4.

**Symptom** After a test that only ran `chmod 700 data`, that directory had a new modification time on the client.

**Cause** The installation gave the run's time to every directory among the changes.

**Fix** It does that only for a new directory or a declared output.

**Test** `TestDirectoryKeepsItsTimeIfATestChangesOnlyItsMode`.

**Cost** None.
