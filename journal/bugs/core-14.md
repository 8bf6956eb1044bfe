# core-14: a stop found a large message neither received nor pending

Ids: core-14. Tier 1. Status: fixed

**Found by** an independent model that tested stops, messages and logs.

**Symptom.** 55 of 100 complete stops found `received.append(receive_message())` between the receive and the append.

**Cause.** Decoding counted as work of the statement, which thereby became long and could be suspended. The same held for a join, for the rest of a statement after a large send, and for a memory audit.

**Fix.** From the return of any call, through the decoding of a received message, until the next statement or 16,384 further steps, a yield lets other threads run but is no safe point. A message of 2 MiB or more reserves its memory before it leaves the mailbox.

**Test.** `TestStopNeverSeparatesALargeMessageFromItsAssignment`.

**Cost.** A stop waits for the decoding, or for free heap if the node has none; the thread is `unconfirmed` meanwhile.
