# terminate-of-attached-build-is-lost: a confirmed termination resumed an attached build

Ids: terminate-of-attached-build-is-lost. Tier 1. Status: fixed

**Found by** a tester, who sent `disconnect` with `terminateDebuggee: true` during a failover, and during an outage of the controllers.

**Symptom.** The adapter answered with success, and the editor killed it. The user's build then ran on without a debugger, or stayed stopped.

**Cause.** The adapter answers after 1.5 s and leaves the rest to its watchdog. For an attached build, the watchdog's task was still to detach.

**Fix.** Such a `disconnect` from the user's own attached build takes the path of a launched one, which hands the kill to the watchdog first. `terminate` and the terminal's `kill` confirm nothing early, and are unchanged.

**A regression.** The first version also took that path for `terminate`. A tester found that one which had failed in an outage killed the build much later, when the adapter was killed.

**Test.** `TestTerminationOfAnAttachedBuildOutlastsItsAdapterAndAnOutage` and `TestAttachedBuildOutlastsItsAdapterAfterAFailedTerminate` (test/outages).

**Cost.** None.
