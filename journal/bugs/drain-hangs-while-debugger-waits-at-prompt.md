# drain-hangs-while-debugger-waits-at-prompt: a second drain hung before the start of a build

Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** While `allstop debug` waited at its first prompt, the drain of the node that an earlier drain had given `main` did not return.

**Cause.** A successor starts its shard only after a directive, and there is none before the start.

**Fix.** Before the start a shard moves by a recovery, since no thread has run.

**Test.** `TestShardMovesWithoutAHandoverBeforeTheStart` (internal/control/coordinator).

**Cost.** None measured.
