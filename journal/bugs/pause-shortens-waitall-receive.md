# pause-shortens-waitall-receive: a pause shortens recv with MSG_WAITALL
Ids: pause-shortens-waitall-receive. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** After a pause, `recv` with `MSG_WAITALL` returns 4 of 8 bytes. `sendfile` and `pwritev2` are shortened too.

**Cause.** A freeze wakes the thread as a signal would, and the call returns its count so far. The tracer continued only `write`, `writev`, `send` and `sendmsg`, and only in a watched thread.

**Fix.** It continues every call with a partial count, and a run in which it cannot is not cached: see [interrupted-writes](../interrupted-writes.md).

**Test.** `TestStopsAndYieldsShortenNoTransfer` and `TestTransferThatCannotBeCompletedIsReported` (internal/exec/command).

**Cost.** As for [a read](pause-truncates-dd-output.md).
