# operator-17: two commands acted on more than was meant
Ids: operator-17, operator-18. Tier 2. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** `credentials revoke --serial ""` revoked the whole name. `cluster down` on a copy of a cluster's directory stopped the original.

**Cause.** An empty flag was taken for an absent one. A process file named a process, but not the directory that it belongs to.

**Fix.** An empty `--serial` is a usage error. A process file has the device and inode of the cluster's directory, so a copy has no processes, while a renamed directory keeps them.

**Test.** `TestEmptySerialRevokesNothing`, `TestClusterDownOnACopyLeavesTheOriginal` (test/operations).

**Cost.** None measured.
