# terminate-of-attached-build-is-lost: a confirmed termination resumed an attached build

Ids: terminate-of-attached-build-is-lost. Tier 1. Status: fixed

**Found by** a tester, who sent `disconnect` with `terminateDebuggee: true` during a failover, and during an outage of the controllers.

**Symptom.** The adapter answered with success, and the editor killed it. The user's build then ran on without a debugger, or stayed stopped.

**Cause.** The adapter answers after 1.5 s and leaves the rest to its watchdog. For an attached build, the watchdog's task was still to detach.

**Fix.** The termination of the user's own attached build takes the path of a launched one, which hands the kill to the watchdog first. The terminal's `kill` confirms nothing early, and is unchanged.

**Test.** `TestTerminationOfAnAttachedBuildOutlastsItsAdapterAndAnOutage` (test/outages).

**Cost.** In an outage, `terminate` of an attached build fails after 10 s, as that of a launched one does.
