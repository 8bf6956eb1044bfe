# V1: one frame of a client could hang a controller

Ids: V1. Tier 1. Status: fixed

**Found by** a reader of e8326789.

**Symptom.** By reading: a pass count of 2^64 from a client agent kept the event loop busy for ever, and the readers of the shared links waited for it.

**Cause.** Numbers and sizes from clients and nodes reached loops and tables unchecked.

**Fix.** A count advances in constant time. These are bounded too:

- The shard of a pass, the passes that wait for a takeover, the unconfirmed messages of logpoints, the problems of a breakpoint, and the hits and threads in a client's report.
- The slots of a node, as far as they count in a placement. 2^32 slots made the round robin loop without end.
- The time to match a hit with the breakpoints, which was their product.

The generated frames found one more: an empty answer of a client to a query for files made the relay spin. A moved thread without its info is ignored.

Panics are not contained, since the state after one is unknown. The generated input covers the frames of nodes and client agents to a coordinator, the requests of debuggers, queries and envelope batches. It also covers every method that a controller offers to users, and the frames of event logs. It does not cover the methods for administrators, those between nodes, or heartbeats.

**Test.** `TestGeneratedFramesNeitherCrashNorHangTheCoordinator`, `TestHugePassCountsTakeConstantTime`, `TestRelayReturnsAnEmptyAnswerOfTheClient`, `TestGeneratedQueriesAndBreakpointsGetBoundedAnswers`, `TestGeneratedRequestsOfAUserLeaveThePoolRunning`, `TestGeneratedFramesNeitherCrashANodeNorHarmAnotherLog`. The last three found nothing.

**Cost.** Slots beyond 4,096 do not raise the share of a node.
