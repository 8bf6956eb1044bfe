# stops-18: a resume holds a node on a slow link, and a receive times out

Ids: stops-18. Tier 2. Status: fixed

**Found by** an independent model that tested the fix of [stops-13](stops-13.md).

**Symptom.** The one-way latency between a node and the controllers rises by 220 ms. After a pause and a resume, its messages stall for 1,987 ms, so a receive with a timeout of 1.5 s fails. If the resume is 300 ms late and a majority of controllers then fails for 6 s, they stall for 7,875 ms (release d0559017: 447 ms).

**Cause.** d729fd6c compared a directive with the session's lowest latency, and asked for new readings until a doubling limit had passed the delay. Without a coordinator, the wait had no bound. The other nodes' clocks ran meanwhile.

**Fix.** A delay that two consecutive round trips of heartbeats have had defers no directive (`GetSustainedDelay`). Otherwise the first answer opens the gate, and so does a wait of 1 s without one. A clock that starts late records its lag, so that a later reading extends the sleeps that it would skip over. The stalls above are now 455 and 1,399 ms.

`takeover.addStatus` takes the stopped clock of a waiting node as running. That is a lower bound of the build clock, as for any node that has resumed late, and needed no change. `TestSuccessorIgnoresTheClocksOfLateNodes` has three such cases.

**Test.** `TestSustainedDelayDefersNoResumeAndShortensNoSleep`, `TestGateOpensIfTheRequestForAReadingHasNoAnswer`, and `TestGateOpensOnALinkThatDelaysEveryDirective`, which had required seven round trips and now allows one.

**Open.** If the latency rises by 450 ms just at the resume, the heartbeats do not show it yet, and messages stall for 1,441 ms. Without that round trip, the wrong answers of stops-13 return, which are worse. `TestLateResumeAddsNoDelay` is expected to fail.

**Cost.** A node whose link stays slow, or whose request has no timely answer, runs with a lagging clock sooner than it did. The extension of sleeps causes [stops-24](stops-24.md).

**Closed.** Fixed by two clocks, which replace the deferral of resumes and its tests. See [the decision](../frozen-log-and-two-clocks.md).
