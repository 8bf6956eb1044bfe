# operator-21: the first controller split a grown pool with an old disk
Ids: operator-21. Tier 1. Status: partly fixed (while no other controller can reach it, it serves its old state)

**Found by** an independent model that tested the operator's tools.

**Symptom.** A controller whose disk and flags both dated from its time as the only one panicked, and then led a pool of its own.

**Cause.** It looked for other members only in its flags, and passed messages of unknown members to Raft.

**Fix.** A sole voter listens for 1 s before it trusts its disk, and dials every controller that dials it, so it finds the later configuration and catches up.
If it has gone on alone, it ceases to be ready as soon as such a controller shows another history. Messages of non-members are dropped. Running nodes refuse it in any case ([operator-4](operator-4.md)).

**Test.** `TestFirstControllerWithADiskFromBeforeTheGrowth` (test/operations).

**Cost.** A pool with one controller restarts 1 s later.

**Left.** With that disk, those flags and no contact, the controller cannot tell itself from a pool of one. The manual therefore asks to update its flags when the pool grows. `TestFirstControllerWithAnOldDiskWaitsForItsPool` shows it.
No fix is possible: its disk, flags and received messages equal those of a pool of one that restarts, which must become ready.
