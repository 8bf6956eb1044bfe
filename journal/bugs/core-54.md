# core-54: one crash replaced an output that `write_tree` had synced and the thread had printed

Ids: core-54. Tier 1. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** The log had two digests from one `print`, because another output of the command, which was never used, was lost.

**Cause.** The fix of [core-35](core-35.md) counted only `sync_artifact` as a sync. The history records `write_tree` as a `write_artifact`.

**Fix.** `HasInputSince` counts that operation too. The other calls that sync, which are checkpoints and calls of the client, already bound the rewind.

**Test.** `TestExposedCommandResultIsAnInput` (internal/threads/shard).

**Cost.** After any `write_artifact`, a command whose lost output is used and is not reproducible runs three times instead of twice.
