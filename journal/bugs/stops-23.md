# stops-23: each stop restarts a node's wait for a clock reading

Ids: stops-23. Tier 2. Status: partly fixed (a late resume 1 s or more after the request is deferred again)

**Found by** an independent model that tested the fix of [stops-18](stops-18.md). Release d0559017 does not have the bug.

**Symptom.** A node's one-way latency rises to 300 ms while a breakpoint hits every 150 ms and the debugger continues at once. The node's messages stall across several resumes, and a receive with a timeout of 1.5 s fails the build.

**Cause.** The next stop arrived before the answer to the node's request for a reading. `deferStaleRun` then dropped the request, and deferred the next resume with a new one, until the heartbeats showed the delay.

**Fix.** A request remains valid across stops for `deferralTimeout`. A resume that was sent after it and arrives within that time counts as its answer. The longest gaps between messages, on real processes in two runs each:

| Latency | Interval of hits | Before | After |
|---|---|---|---|
| 300 ms | 150 ms | 1,154 and 1,632 ms | 351 and 357 ms |
| 250 ms | 400 ms | 1,906 and 1,927 ms | 722 and 770 ms |
| 450 ms | 700 ms | 2,575 and 3,386 ms | 1,205 and 1,231 ms |

**Test.** `TestResumeAfterAShortStopAnswersARequestForAReading` in `internal/node/gate`.

**Open.** If the request expires during a stop, the next late resume is deferred again. Keeping the request for longer was rejected from the code: a node that is suspended in that stop would start at a reading of any age, as in [stops-13](stops-13.md). `TestResumeAfterALongStopIsNotDeferredAgain` is expected to fail.

**Cost.** A resume that counts as an answer starts the clock with its delay as a lag, which is below 1 s, as a late answer does.
