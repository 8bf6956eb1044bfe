# core-32: a complete stop omits messages that a retry has returned to the mailbox, if they exceed 4 MiB

Ids: core-32. Tier 1. Status: open

**Found by** an independent model that tested the core.

**Symptom.** If a retry or restart returns more than 4 MiB of messages to a mailbox, a stop does not list all of them as pending. They are still delivered.

**Cause.** From reading: `PlanRewind` (internal/threads/shard/rewind.go) leaves spilled messages in `Redo` (`MessageCount`). `thread.newReport` (internal/node/report.go) and `Shard.AppendMessages` (shard/report.go) read only `Mailbox`. From reading, `allstop restart`, the Messages scope and failure cuts have the same gap.

**Fix.** None. Nobody has attempted one yet.

**Test.** It has no test.
