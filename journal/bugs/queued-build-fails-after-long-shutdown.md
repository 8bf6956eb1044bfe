# queued-build-fails-after-long-shutdown: the controllers forget the nodes of a pool that is shut down

Tier 2. Status: fixed

**Found by** a tester of 69b156c4.

**Symptom.** All nodes got `SIGTERM` at once, and started again over 5 minutes after the controllers. A queued build started on the first two, and failed because a file of its workspace was "lost".

**Cause.** Concurrent departures count each other as successors, so all had begun. The controllers removed each node after 5 minutes, and a build waits only for registered nodes.

**Fix.** After an incomplete departure, those 5 minutes run only while some node is alive and in service.

**Test.** `TestNodesOfAShutDownPoolStayRegistered` (internal/control/controller).

**Cost.** A pool without live nodes keeps listing those that left last.

**Limit.** A node that starts over 5 minutes after the first one has been removed by then, so a queued build does not wait for it.
