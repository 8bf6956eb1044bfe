# drain-hangs-while-debugger-waits-at-prompt: a second drain hung before the start of a build

Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** While `allstop debug` waited at its first prompt, the drain of the node that an earlier drain had given `main` did not return.

**Cause.** A successor starts its shard only after a directive, and there is none before the start.

**Fix.** Before the start an assignment says that no directive follows, and the successor starts the shard behind its closed gate.

**First attempt.** The shard moved by a recovery if the build had not started when the move was planned. The simulation found that a build can start during that write to Raft, and a stop then showed `main` as `lost` although no node had failed.

**Test.** `TestShardIsHandedOverRepeatedlyBeforeTheStart` (test/recovery), and the simulation's check "lost in a handover".

**Cost.** None measured.
