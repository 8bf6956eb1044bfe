# K32: stops are partial while a recovered thread replays, and under packet loss

Ids: K32. Tier 2. Status: partly fixed (packet loss can make a stop partial; `refresh` completes it)

**Found by** the project's own journal.

**Symptom.** A stop lists a replaying thread as `lost`. With 2% packet loss about 3 stops in 600 were partial.

**Cause.** A stop is published after 230 ms, and a replay or a retransmission can take longer.

**Fix.** Since K19, `refresh` also completes a stop during which the shard moved. A shorter replay needs a prepared owner, which was not built. Packet loss was not measured again.

No fix can make every such stop complete within 300 ms. A thread may be shown as stopped only after its node has said so, and packet loss can delay that answer without bound.
A replay takes as long as the computation since the last `continue_as`. Freezing it and listing the thread as queued would complete the stop, if a later revision then brought back its variables. An independent check found that possible; it was not built.

**Test.** `TestStopIsCompleteDuringReplayToACheckpoint` shows the replay on real processes. An earlier unit test fed the coordinator a `lost` thread and expected a complete stop. The same check found that no correct fix could pass it, so it was removed.

**Cost.** None.

**Closed.** A replay no longer delays a stop, since [its position is logged](../replay-task.md). The part about packet loss is impossible. In one run a node's report and its retransmissions are lost for 300 ms; in another
the directive is lost, and its threads run. The coordinator has received the same in both, must announce a stop by then, and may show the threads as stopped only in the first. It takes the safe side. Checked by an independent model: duplicated packets would make such stops rarer, but no finite number of them rules the two runs out.
