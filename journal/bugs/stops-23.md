# stops-23: each stop restarts a node's wait for a clock reading

Ids: stops-23. Tier 2. Status: fixed

**Found by** an independent model that tested the fix of [stops-18](stops-18.md). Release d0559017 does not have the bug.

**Symptom.** A node's one-way latency rises to 300 ms while a breakpoint hits every 150 ms and the debugger continues at once. The node's messages stall across several resumes, and a receive with a timeout of 1.5 s fails the build.

**Cause.** The next stop arrives before the answer to the node's request for a reading. `deferStaleRun` then drops the request, and defers the next resume with a new one, until the heartbeats show the delay.

**Failed attempt.** A request remained valid across stops for `deferralTimeout`. A resume that was sent after it and arrived within that time counted as its answer. The longest gaps between messages, on real processes in two runs each:

| Latency | Interval of hits | Without the change | With it |
|---|---|---|---|
| 300 ms | 150 ms | 1,154 and 1,632 ms | 351 and 357 ms |
| 250 ms | 400 ms | 1,906 and 1,927 ms | 722 and 770 ms |
| 450 ms | 700 ms | 2,575 and 3,386 ms | 1,205 and 1,231 ms |

The change was reverted, since it caused the wrong answers of [stops-25](stops-25.md), which are worse. It also had no effect if the request expired during a stop.

**Test.** `TestResumeAfterALongStopIsNotDeferredAgain` in `internal/node/gate` is expected to fail.

**Closed.** Fixed by two clocks, which replace the deferral of resumes and its tests. See [the decision](../frozen-log-and-two-clocks.md).
