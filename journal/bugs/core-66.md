# core-66: a newline in a thread's name repeats its failure

Ids: core-66. Tier 3. Status: fixed

**Found by** an independent model, as a lead; the model that fixed it reproduced it on real processes

**Symptom** A thread whose name contains a newline fails. A thread that only passes that failure on through `join_thread` gets a `FAILED:` block too.

**Cause** `FailureIndex` looks for quoted failures in the first line of an error, and the newline split the header `thread ID (NAME) on NODE failed:`.

**Fix** `FormatFailure`, which nodes and the client share, writes a newline in the header as `\n`.

**Test** `TestFailureOfAThreadWithANewlineInItsNameIsShownOnce` in `test/recovery`.

**Cost** Programs see `\n` in that header too.
