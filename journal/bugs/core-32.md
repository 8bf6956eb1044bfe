# core-32: a complete stop omitted messages that a retry had returned to the mailbox, if they exceeded 4 MiB

Ids: core-32. Tier 1. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** If a retry or restart returned more than 4 MiB of messages to a mailbox, a stop did not list all of them as pending. They were still delivered.

**Cause.** `PlanRewind` leaves spilled messages in the thread's redo steps, which bounds its memory. Reports, listings, the cut of a failed build,
the recording of a failed thread and the metric of pending messages read only the mailbox in memory.

**Fix.** All of them include the spilled start of a mailbox, also that of a thread that is moving. A node reads it from the store without the build's lock,
one page at a time, through an index that it builds once for each stop.

**Test.** `TestReturnedMessagesArePendingAfterTheirSpill` in `test/stops`.

**Cost.** The first listing in a stop reads the spilled messages twice. The index takes 32 bytes for each. They count towards the limit on a node's part of the cut of a failed build.
