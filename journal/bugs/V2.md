# V2: a starved pool violated promises once

Ids: V2. Tier 1. Status: open (not reproduced)

**Found by** a tester of e8326789.

**Symptom.** On four cores beside 32 busy loops, one run of `TestRestartsAtFailureBreakpointsKeepPromises` had 9 violations: a snapshot omitted four live threads, revisions rose without a reason, and a build did not end in time.

**Cause.** Unknown. Members were falsely silent, so the omission may be [K1](K1.md).

**Attempt.** Two runs at 8f8112b0, on three cores beside 24 busy loops and other tests, had no violation. The record of the first run is not available.

**Test.** That test, under such load.

**Second attempt.** At 51de7c29, two runs on four cores beside 32 busy loops, and three beside other tests at a load average of 300, had no violation. No expected failure can exist, since no run is known that shows the bug.
