# operator-67: a node deleted foreign files in its new data directory

Ids: operator-67. Tier 1. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** The first `allstop node --data-directory /scratch` deleted all of `/scratch/cache`, `commands` and `views`.

**Cause.** A node clears those subdirectories and `logs` at its start, and did not check that a node had created them.

**Fix.** It refuses a directory that has files in one of its subdirectories, but neither the lock file nor the artifact store's version, which every release writes.

**Test.** `TestDataDirectoryWithForeignFilesIsRefused` (internal/node).

**Cost.** A foreign directory with a regular file named `lock` still counts as a node's.
