# core-45: after one crash, the regeneration of a long chain of outputs did not end

Ids: core-45. Tier 2. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** A chain of 1,000 commands, of which the first was not reproducible, lost its node. A read of the last output had not ended after 420 s, and the first command ran 23 times in 90 s.

**Cause.** Each level of the chain was a call with a timeout of 3 s. A failure that arrived between two calls of any level was lost, and all levels below began again.
The error text also grew with each level.

**Fix.** The call has no timeout. It ends when the producer's shard has another owner, or when the transport finds the node dead. The text keeps its first and last 4 KiB.
With the original script, a chain of 1,500 commands reported its loss after 11 s and one more run of the first command.

**Test.** `TestLossAtTheStartOfALongChainIsReportedAfterOneRun` (test/recovery). Before the fix it failed on the size of the text. Its chain of 150 commands is too short to lose a failure reliably.

**Cost.** None. A live thread that reads its own lost chain still goes back one command at a time, which the finder measured at 250 s for 300 commands.
