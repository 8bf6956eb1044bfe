# native-logpoint-in-handover-gives-partial-stop: a native logpoint in a handover made a stop partial

Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** A pause during a handover showed a thread with a native logpoint as `unconfirmed`.

**Cause.** Its line went into the frozen shard, which never commits, and the report waited for it.

**Fix.** A message and a counted pass wait while the shard is frozen.

**Test.** `TestNativePassWaitsWhileItsShardIsFrozen` (internal/node).

**Cost.** None measured.
