# core-31: a node that got its directive late kept a clock that lagged

Ids: core-31. Tier 1. Status: fixed

**Found by** an independent model that tested stops, messages and logs.

**Symptom.** Threads woke at 6001 and 6444 ms for one `sleep_until_ms(6000)`.

**Cause.** A node started its clock from the reading in the directive, however old that was.

**Fix.** A node acknowledges each directive to run with its reading. If that lags by more than 50 ms, the coordinator repeats the directive, at most five times until the next stop. The jump counts against no timeout. The script's threads then woke within 15 ms of each other.

**Test.** `TestNodeThatStartsLateGetsANewClockReading`.

**Cost.** One more frame from each node at each resume, and five more round trips on a link slower than 50 ms. Not measured on a large pool.
