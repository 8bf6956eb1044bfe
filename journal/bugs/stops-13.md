# stops-13: a sleep on a node that has resumed late ends early

Ids: stops-13. Tier 1. Status: open

**Found by** an independent model that tested the build clock.

**Symptom.** A node is suspended for 1.85 s across a resume. A request that its thread answers after `sleep_ms(1000)` has its reply after 124 to 434 ms, in 5 of 5 rounds (release d0559017: 2 of 5). `get_time_ms` at the receipt is up to 1,746 ms before the sender's reading.

**Cause.** `moveGate` opens the gate at the stale reading of the queued directive, and the thread runs before `correctClock` has made its round trip. `FollowPeer` ignores the sender's reading, which is 250 ms or more ahead. The correction then skips over the sleep, since `extendTimeouts` extends only timeouts.

**Fix.** None. Two small changes were rejected from the code, without a run:

- Extending sleeps by the skipped time leaves the readings wrong, and makes `sleep_ms(deadline - get_time_ms())` miss its deadline after every correction.
- Following any peer's reading adopts the lead of a node that has missed a stop, and so makes timeouts fire early, as in core-53.

Left to try: keep the gate closed until the node has a reading whose age it has bounded with a round trip on its own monotonic clock. That changes the protocol, and adds a round trip to every resume and every join. It would also fix [stops-14](stops-14.md).

**Test.** `TestSleepAfterALateResumeHasItsFullDuration` in `internal/node/gate`, expected to fail. It shows the short sleep, not the stale `get_time_ms`.
