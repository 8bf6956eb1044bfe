# operator-21: the first controller split a grown pool with an old disk
Ids: operator-21. Tier 1. Status: partly fixed (at a first contact, a controller with its disk from a pool of one is believed)

**Found by** an independent model that tested the operator's tools.

**Symptom.** A controller whose disk and flags both dated from its time as the only one panicked, and then led a pool of its own.

**Cause.** It looked for other members only in its flags, and passed messages of unknown members to Raft.

**Fix.** A sole voter listens for 1 s before it trusts its disk, and dials every controller that dials it, so it finds the later configuration and catches up.
If it has gone on alone, it ceases to be ready as soon as such a controller shows another history. Messages of non-members are dropped. Running nodes refuse it in any case ([operator-4](operator-4.md)).
Such a node's hello also proves that the state is old, so the controller then serves no client, unless a majority of the nodes has accepted it ([recheck-3](recheck-3.md)).
A node that restarted had deleted the artifacts of the later builds. It now stores the number of controllers, and accepts a loss in a pool of several only from two of them.

**Test.** `TestFirstControllerWithADiskFromBeforeTheGrowth` and `TestFirstControllerWithAnOldDiskIsExposedByANode` (test/operations).

**Cost.** A pool with one controller restarts 1 s later. After a grown pool is restored from a backup of its first controller, the nodes wait until a second one is added.
A client of restored controllers whose nodes kept running fails after 30 s instead of at once.

**Left.** With that disk, those flags and no contact, the controller cannot tell itself from a pool of one. The manual therefore asks to update its flags when the pool grows. `TestFirstControllerWithAnOldDiskWaitsForItsPool` shows it.
Its disk, flags and received messages then equal those of a pool of one that restarts, which must become ready. That argument was first made for any time without contact to other controllers, and overlooked the nodes.
A node that has restarted does not count, because restarting the nodes is how an operator accepts a restore.

**Why no complete fix exists.** In one history a pool of one is stopped, and its controller starts again while its nodes are down. In the other the pool grows after that stop, all members stop, and the controller starts with the disk and flags from the stop.
The growth has written only to disks that the controller cannot read, so its inputs are the same. It must serve in the first history, or no pool of one could restart or be restored, and must not in the second.
Waiting for the nodes only moves the case: nodes that were off during the growth confirm the old state in both histories.

**Independent check.** Another model read this argument, and found that it holds.

**End.** Impossible for reads without any contact. The controller accepts no build alone, and a restarted node now exposes it too. See [the declared history](../declared-pool-history.md).

**Checked by an independent model.** The argument holds, also for builds if the only node that joins was off during the growth. A client that has seen the growth now refuses the controller: see [the limits of pools and stops](../undecidable-cases.md).

**No expected failure.** The client gets the same answers as from a real pool of one, which it must accept, so no such test could ever pass.
