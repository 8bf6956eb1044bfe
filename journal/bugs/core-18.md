# core-18: stepping changed a build's result

Ids: core-18. Tier 1. Status: fixed

**Found by** an independent model that tested stops, messages and logs.

**Symptom.** A thread that cancelled itself in a step went on and returned a value. A message to itself was not in its mailbox.

**Cause.** A closed shard did not accept its own envelopes, and shards are closed in a step and while a gate closes.

**Fix.** A record that sends to its own shard is accepted at once in any phase. That exposed a second defect: a step that ended in an interrupted thread had no hit, and the build stayed frozen. The thread's end or next run now completes it.

**Test.** `TestSteppingThreadSeesItsOwnEnvelopes`.

**Cost.** None.
