# K10: a thread failed for its memory in its replay

Ids: K10. Tier 2. Status: fixed

**Found by** the project's own reading (`journal/runaway-threads.md`), and reproduced by an independent model that tested partitions.

**Symptom.** A thread that had briefly held 1.06 GiB passed on its first node, and failed at that point after a recovery.

**Cause.** When the limit of a thread is checked depends on timing and on the rest of the heap, and a replay checked it again.

**Fix.** The limit of a thread is not checked while its history is replayed. The heap limit of the node still applies.

**Test.** `TestReplayIgnoresTheMemoryLimitOfAThread`, which fails at d0559017.

**Cost.** None.
