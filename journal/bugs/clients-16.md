# clients-16: an installed file lost its group

Ids: clients-16. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** A file of another group, and a new file in a setgid directory, had the user's primary group after a run on a node.

**Cause** A staged inode is renamed into place.

**Fix** On Linux, a staged file gets the group of a new file at its path. If that fails, or the existing file has another group, the command runs on the client.

**Test** `TestInstalledFilesHaveTheGroupOfALocalWrite` in `test/suites`.

**Cost** Two `stat` calls for each installed file.

**Second fix** An edge or test runs on the client if it calls `chown` on a path, or `fchown` with other ids than the file's (`TestGroupThatATestSetsReachesTheClient`).
