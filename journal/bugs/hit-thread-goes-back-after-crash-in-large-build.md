# hit-thread-goes-back-after-crash-in-large-build: a recovered thread had its hit, but stood before it

Ids: hit-thread-goes-back-after-crash-in-large-build. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** After a crash within 50 ms of a stop, `refresh` showed the thread with its hit on an earlier line. Continue then passed the breakpoint.

**Cause.** Neither the hit nor the calls before it were committed, and the coordinator took the real hit for a repetition.

**Fix.** [Hits are committed before they are shown](../committed-hits.md).

**Test.** As for [the repeated hits](shown-hits-repeat-after-crash-in-large-build.md).

**Cost.** See that entry.
