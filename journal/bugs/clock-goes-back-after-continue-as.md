# clock-goes-back-after-continue-as: `get_time_ms` decreased after `continue_as` and a change of node

Ids: clock-goes-back-after-continue-as. Tier 1. Status: fixed

**Found by** a tester, who cut a node off from the controllers during `allstop pause`.

**Symptom.** A thread that loops with `continue_as` read times ahead of the build clock there, and after its recovery or a drain got 274 after 3997.

**Cause.** [The highest reading](core-15.md) was only in the node's memory. A new node took it from the replayed history, which `continue_as` discards and a retry shortens.

**Fix.** The thread's image has the highest reading.

**Test.** `TestTimeNeverDecreasesAfterContinueAsAndARecovery` (test/network).

**Cost.** Up to 12 bytes in the image of a thread that has read the time. Older releases ignore the field.
