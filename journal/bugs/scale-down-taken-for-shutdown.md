# scale-down-taken-for-shutdown: a short outage of the nodes that stay makes a scale-down lose synced artifacts

Tier 1. Status: fixed

**Found by** a tester of 6d2c6a85.

**Symptom.** Five nodes were reduced to two with `SIGTERM`, while those two were cut off for 10 s. The three agents exited with 0 after 5 s of their 25, and 4 of 20 artifacts were lost with their disks.

**Cause.** An agent took too few successors for a shutdown of the whole pool, whether the other nodes had left or failed. The controllers could not tell either, because they recorded nothing for a node that exited without successors.

**Fix.** They now record that too. While a node exists that has neither been drained nor asked to leave, an agent with last copies waits for it until `--leave-timeout`, and then exits with code 3.

**Test.** `TestLeavingNodeTakesNoFailureOfTheOthersForAShutdown` (test/recovery). `TestWholePoolExitsOnSIGTERMWithoutWaitingForTheTimeout` is unchanged.

**Cost.** One write to Raft for each node that exits without successors. If a pool with a dead, registered node is shut down with `SIGTERM` while its controllers run, its last nodes wait for their timeout and exit with code 3.

**Limit.** A node that reaches neither a node nor a quorum of the controllers still exits with 0. It is then the failed one, and others have its copies.
