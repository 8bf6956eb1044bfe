# K1: a partial stop omitted a thread after a failover

Ids: K1. Tier 1. Status: partly fixed (a thread is missing while neither its node nor its backups have answered, and the stop says so)

**Found by** the project's own journal.

**Symptom.** A partial stop lacked a live thread for at least 7 s.

**Cause.** Not traced in the original run. A successor learned the threads only from their nodes, and published after 4.5 s without them. When the list of an `unconfirmed` node then arrived, no revision followed.

**Fix.** That list now causes a revision. During an epoch, a successor also asks the backups of each unlisted shard for its threads. Until the owner or all backups have answered, the snapshot has `unlisted_nodes`. The original run with seed 110 has not been repeated.

**Test.** `TestStopNamesUnlistedNodesUntilTheirThreadsAreKnown`, and `TestSuccessorListsTheThreadsOfASilentShard` in `test/stops`.

**Cost.** Each such backup decodes the event log once. Wire format: `LastLinesRequest`.
