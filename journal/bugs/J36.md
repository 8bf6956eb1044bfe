# J36: a node exited without a complete handover

Tier 2. Status: not reproduced

**Found by** [the benchmark of departures](../handover.md), which did not record the reason.

**Attempt.** `test/faults --departures --faults 24` at 07d32c84 had no violation. 19 departures logged a complete handover, and none an incomplete one; the suite kills some nodes during theirs.

The other node of that benchmark had got `SIGTERM` before it had joined, and so had nothing to hand over. An agent now logs the reason, and exits with code 3 if it may have a last copy.
