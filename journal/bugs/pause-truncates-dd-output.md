# pause-truncates-dd-output: a pause shortens a read of a device
Ids: pause-truncates-dd-output. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** After a pause, `dd if=/dev/zero bs=64M` exits with 0 and leaves a shorter file, which the cache keeps.

**Cause.** A freeze wakes the thread as a signal would, and the call returns its count so far. The tracer continued only `write`, `writev`, `send` and `sendmsg`, and only in a watched thread.

**Fix.** It continues every call with a partial count, and a run in which it cannot is not cached: see [interrupted-writes](../interrupted-writes.md).

**Test.** `TestStopsAndYieldsShortenNoTransfer` and `TestTransferThatCannotBeCompletedIsReported` (internal/exec/command).

**Cost.** At a thaw, a few system calls for each thread at the end of a transfer, and two reads of `/proc` for each untraced thread; not measured.
