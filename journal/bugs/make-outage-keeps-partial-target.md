# make-outage-keeps-partial-target: a reset connection cancels the build after 30 s
Ids: make-outage-keeps-partial-target. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** A client that could not reconnect for 45 s lost its build, and Make left a partial target.

**Cause.** The coordinator gave every client agent the 30 s that the manual gives to Ninja and test builds.

**Fix.** A build of Make has the usual 5 minutes, and then ends [with `SIGTERM`](make-kill-keeps-partial-target.md).

**Test.** `TestClientOfMakeHasTheFullTimeToReconnect` (internal/control/coordinator).
