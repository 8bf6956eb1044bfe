# K1: a partial stop omitted a thread after a failover

Ids: K1. Tier 1. Status: partly fixed (the thread is still missing until its node has answered, but the stop says so)

**Found by** the project's own journal.

**Symptom.** A partial stop lacked a live thread for at least 7 s.

**Cause.** Two causes, shown with the state machine and not traced in the original run. A successor learns the threads from their nodes, and publishes after 4.5 s without them. When the list of an `unconfirmed` node then arrived, no revision followed.

**Fix.** That list now causes a revision. Until then the snapshot has `unlisted_nodes`, and the stop's description counts them.

**Test.** `TestStopNamesUnlistedNodesUntilTheirThreadsAreKnown`. What is left: `TestSuccessorListsTheThreadsOfASilentShard`.

**Cost.** None. A full fix needs a thread table that survives the coordinator; that was not built. The fault suite's checker is unchanged, and still reports such an omission.
