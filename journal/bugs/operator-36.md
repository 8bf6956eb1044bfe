# operator-36: a node whose `statfs` hangs is never impaired

Ids: operator-36. Tier 2. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** With its data directory on a stopped FUSE file system, a node stayed unimpaired, and builds hung or failed.

**Cause.** Only `CheckDisk` published the probe's failure, after a `statfs` that blocked.

**Fix.** The probe publishes its own failure, under a lock that covers no access to the disk, and calls `statfs` too. `CheckDisk` returns at once while the probe hangs. operator-37 covers the artifacts on such a node.

**Test.** `TestHungDiskImpairsTheNodeWhileACheckBlocks` (internal/node/health).

**Cost.** While the probe hangs, no command is killed for its use of the disk.
