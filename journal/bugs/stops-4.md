# stops-4: a stop waited for the decoding of a large result

Ids: stops-4. Tier 2. Status: fixed

**Found by** an independent model that tested the fix of core-14.

**Symptom.** 1 to 3 of 10 pauses were partial while a thread decoded a result of `join_thread` with 1.5 million lists.

**Cause.** The fix of core-14 left no safe point in the decoding of any result. Only a received message needs that, for the cut.

**Fix.** A join decodes with safe points again. A stop still waits for the decoding of a message, which is the cost of core-14.

**Test.** `TestOnlyAMessageIsDecodedWithoutASafePoint`.

**Cost.** None.
