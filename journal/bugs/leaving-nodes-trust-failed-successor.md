# leaving-nodes-trust-failed-successor: leaving nodes exit with 0 although the holder of their last copies has died

Tier 1. Status: fixed

**Found by** a tester of 6d2c6a85.

**Symptom.** Two of three holders got `SIGTERM` over slow links, and the third was killed 2 s later. Both agents exited with 0 at their timeout, and 10 of 12 artifacts were lost with their disks.

**Cause.** A leaving node did not record who had confirmed its copies, and never looked at them again.

**Fix.** It records the incarnations, and checks them until it exits. A copy whose holders are all dead or have restarted is sent again, ahead of the ordinary repair. If the time does not suffice, the agent exits with code 3.

**Test.** `TestDepartureSendsACopyAgainIfItsHolderFails` (internal/store/artifact).

**Cost.** One pass over the node's synced artifacts for each change of the pool during its departure.

**Limit.** A holder that dies in the last 4 s before the exit has not been declared dead by then. `allstop drain` has no timeout, and waits for all copies.
