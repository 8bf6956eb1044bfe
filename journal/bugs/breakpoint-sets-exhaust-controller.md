# breakpoint-sets-exhaust-controller: changes of large sets of breakpoints took gigabytes of a controller

Ids: breakpoint-sets-exhaust-controller. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** 128 debuggers with 60 KB of breakpoints each grew the controller to about 3 GiB, and the stop of another build was partial.

**Cause.** Each change queued the whole merged set for each node, without a bound.

**Fix.** A node with over 256 KiB of unconfirmed sets gets the next one only after its confirmation. The script now peaks at 477 MiB. One set is still copied for each node.

**Test.** `TestNodeGetsALargeSetOfBreakpointsOnlyAfterItHasConfirmedThePreviousOne`.

**Cost.** A change of such a set can take one more round trip.
