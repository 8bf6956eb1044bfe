# late-round-waits-for-nothing: a delivery round after 58 ms waits for no message

Tier 2. Status: fixed

**Found by** reading, while the tests' check of the cause `time` was made strict. It was never released.

**Symptom.** Without any slow link, a chain of wakeups could split after about 60 ms instead of 115, with the cause `time`. `harness.RequireSplitCause` accepted that from 57.5 ms.

**Cause.** A node ends its waits at 115 ms less the delay of its directive, since its report may be as late. The directive of a round has the opening of the epoch as its send time, so the node took the epoch's age for that delay.

**Fix.** A round keeps the delay of the stop's first directive.

**Test.** `TestDeliveryRoundHasTheDeadlineOfTheFirstDirective` in internal/node/gate. It replaces a case of `TestDelayOfTheDirectiveCountsAgainstCoalescing`, which expected the mistake.

**Cost.** A round whose message does not arrive waits until the 115 ms, as documented. That was not measured on many machines.
