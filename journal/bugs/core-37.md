# core-37: wait_any_thread does not return an ended thread while another one waits for a node (regression from the fix of core-2)

Ids: core-37. Tier 3. Status: open

**Found by** an independent model that tested the core.

**Symptom.** Outside the parent, `wait_any_thread` does not return an ended thread while another of its threads waits for a node.

**Cause.** From reading: `WaitSet.FindFirstEnded` (internal/threads/shard/waitset.go) returns nil while any watch is unanswered. A new shard that has never had a node cannot answer.

**Fix.** None. Nobody has attempted one yet.

**Test.** It has no test.
