# core-8: logpoint messages were dropped silently

Ids: core-8, debugger-4, K17. Tier 1. Status: fixed

**Found by** independent models that tested stops and the debugger.

**Symptom.** A failover lost the messages of its duration, and one pause lost 32,241 of 100,000.

**Cause.** They were single frames without acknowledgement, and the coordinator held at most 1,024 during a stop.

**Fix.** A message is a line of the shard's log with the id of its logpoint, so it has the order, durability and flow control of `print`. Only the session of that
logpoint gets it, also when it reconnects. These lines do not count against the limits of the build's or the thread's log.

**Test.** `TestEachLogpointMessageIsShownOnce`, with a pause, a failover and a node crash. At d0559017 the last two fail, and the first in one run of three. `TestOutputWaitsForResume` now passes its message as a line.

**Cost.** A message appears once it is saved, up to about 100 ms later, and takes room on the nodes' disks. After 256 MiB of messages, a build's logpoints are disabled
with a notice. Before, they had no limit, and lost messages under load.
