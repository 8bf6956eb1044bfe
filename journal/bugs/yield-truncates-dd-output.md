# yield-truncates-dd-output: a yield shortens a read of a device
Ids: yield-truncates-dd-output. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** A command of low priority that yields gets a short `read`, so `dd` leaves a shorter file, which the cache keeps.

**Cause.** A freeze wakes the thread as a signal would, and the call returns its count so far. The tracer continued only `write`, `writev`, `send` and `sendmsg`, and only in a watched thread.

**Fix.** It continues every call with a partial count, and a run in which it cannot is not cached: see [interrupted-writes](../interrupted-writes.md).

**Test.** `TestStopsAndYieldsShortenNoTransfer` and `TestTransferThatCannotBeCompletedIsReported` (internal/exec/command).

**Cost.** As for [a pause](pause-truncates-dd-output.md).
