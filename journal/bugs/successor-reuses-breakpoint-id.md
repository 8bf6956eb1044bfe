# successor-reuses-breakpoint-id: a new coordinator gave an id that nodes had to another breakpoint

Ids: successor-reuses-breakpoint-id. Tier 1. Status: fixed

**Found by** reading the code for [edited-logpoint-loses-messages](edited-logpoint-loses-messages.md). Only a unit test has shown it.

**Symptom.** A coordinator fails during one session's edit, and another session is the first to edit in the next term. Its breakpoint gets the id that the nodes have for the first one's, and with it the hits and messages since that edit.

**Cause.** The nodes got new breakpoints while those were being saved, and a successor counts ids from the last saved one.

**Fix.** The nodes get an edit once it is saved. Reserving ids in advance, as for epochs, was rejected: the repeated request would get other ids, and lose the messages with the first ones.

**A regression.** A reviewer found that the first version applied an edit only within its request. One that had timed out was still saved, and took effect at the next failover. Each save now applies the edits that it holds.

**Test.** `TestSuccessorAssignsNoBreakpointIDThatANodeHas` and `TestEditWhoseRequestHasTimedOutIsAppliedOnceItIsSaved` (internal/control/debugserver).

**Cost.** A change of breakpoints waits for its save and then for the nodes, instead of both at once. It has no effect while no majority of the controllers answers; the request failed then before too.
The median of 200 edits took 7.8, 8.0 and 7.4 ms, against 7.6, 7.9 and 6.9 ms at 69b156c4, alternately on loopback with three controllers and three nodes.
