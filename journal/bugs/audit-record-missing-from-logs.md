# audit-record-missing-from-logs: a confirmed change has its audit record in no controller's log

Tier 3. Status: partly fixed (a crash right after the confirmation can still drop the line)

**Found by** a tester of 6d2c6a85.

**Symptom.** While controllers were killed, 1 to 3 of about 280 confirmed changes were listed by `allstop audit`, but were in none of the logs.

**Cause.** Only the controller that served a request logged its record, after the commit. If it died in between, the controller that confirmed the client's repetition logged nothing.

**Fix.** That controller logs the record too.

**Test.** `TestRepeatedRequestLogsItsAuditRecord` (internal/control/controller).

**Cost.** A repeated request can have a line in two logs.

**Left.** A daemon's log has a queue, so a crash just after the answer can drop the line. `allstop audit` still has the record. That reproduces every time if the reader of the log is behind: `TestConfirmedAuditRecordIsLoggedDespiteASlowReaderAndACrash` (test/operations) fills its pipe, and is expected to fail.
Waiting for the write would let a stalled reader block every change and submission. Repeating the lines at a restart needs a stored position in the log. Neither was built.
Logging on every controller as it applies an entry was rejected: each restart would repeat the lines since the last snapshot.
