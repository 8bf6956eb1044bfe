# stop-drops-log-lines-of-fast-debugger: a stop dropped the log lines of a debugger that reads fast

Ids: stop-drops-log-lines-of-fast-debugger. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** With over 32 MiB of unsaved lines at a stop, the debugger never got up to a third of them.

**Cause.** The stop queued all those lines at once, and a full queue was discarded.

**Fix.** A full queue replaces its lines with a marker, at which the debugger reads them from the log. That also holds for a slow debugger, and for the messages of logpoints. Those of the client, which are in no log, stay in the queue.

**Test.** `TestSessionThatDoesNotReadDelaysNoOtherSession`, `TestFullQueueLosesNoLineAndNoMessageOfTheClient`.

**Cost.** Such a debugger sees the stop once the lines are saved and read.
