# J37: a starved pool declares its own live nodes dead

Tier 2. Status: reproduced; it costs only time

**Found by** [a test at a load average of 450](../absent-clients.md).

**Attempt.** At 07d32c84, three controllers and five nodes shared one core with 300 busy loops for 40 s, each in its own session, while three builds ran commands, exchanged messages and synced artifacts.
The controllers logged 11 verdicts of death. All three builds then ended with the right result.

A node that gets no CPU time for 4 s cannot be told from a dead one, and the guarantees cover that verdict. If an owner and two backups stay starved for 30 s, the build fails with an explicit error, as [documented](../../docs/guarantees.md#beyond-one-failure).
