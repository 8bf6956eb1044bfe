# K26: some state has no bound

Ids: K26. Tier 2. Status: partly fixed (listed messages and lent slots have a bound; for disks see [J39](J39.md))

**Found by** the project's own journal ([flat-memory.md](../flat-memory.md), [controller-memory.md](../controller-memory.md), [fair-shares.md](../fair-shares.md)).

**Symptom.** There is no bound on the artifact index, entries of ended threads, a large shard's log, listed messages on a controller, or slots lent by stopped builds. A command's memory is only sampled.

**Cause** for listed messages. A page had at least one whole message, and a listing held two pages of each node: up to 32 MiB for each node.

**Fix.** A node omits the value of a message that exceeds its page. The coordinator merges the headers, and fetches each such value just before it passes the message on.

**Test.** `TestListingHoldsOneLargeValueAtATime` (internal/control/debugserver) and `TestValuesOfLargePendingMessagesAreListed` (test/operations).

**Cost.** One more round trip to a node for each message that exceeds its page, which has 8 KiB to 1 MiB. Such a value is not cached.

**Slots lent by stopped builds.** Five stopped builds held 15 commands on 3 slots, and nothing compared that with the node's memory. Lending none would let one stop block other builds.
A node now withholds those slots only while less than a tenth of its memory, and less than a slot's share, is available. Other builds' commands then wait there, or move. Commands that have started can still grow into the rest.
`TestStoppedBuildsLendNoSlotsWithoutFreeMemory` had expected a refusal without any measurement of memory; it now reports 5% as free, and also checks the grant at 10%. No run on a node that really lacks memory was made.

**Left.** Each part has a test that shows it. The fixes were examined by reading only. The figures are single runs on a local cluster of three nodes, each with one slot and `GOMEMLIMIT=200MiB`.

| Part | State |
|---|---|
| Entries of ended threads | A node charges them to their build, which fails at the heap limit. Any thread may join any other, so they need an index on disk. `TestEntriesOfEndedThreadsLeaveMemory` is expected to fail. |
| A command's memory | With `memory_mib=8`, 11 of 20 runs of `dd` that filled 12 MiB once succeeded, and 0 of 20 that filled it 500 times. `ru_maxrss` would show a peak, but counts mapped files, which the limit excludes: it was 131,340 KiB for 128 MiB of anonymous memory, and 131,376 for a mapped file. `ru_minflt` differed, with 32,786 against 2,066, but bounds neither kind, so a verdict from both could kill a good command. `memory.max` needs a delegated cgroup controller. `TestMemoryLimitAppliesBetweenSamples` is expected to fail. |
| The artifact index | A node loads an entry for each pinned artifact, and charges no build for it. Repair, eviction and collection traverse these entries, so all of them would need an index on disk. `TestIndexEntriesOfUnusedArtifactsStayOnDisk` is expected to fail. |
| A large shard's log | A log is compacted only if the heap has room for the shard's image. After 300 MB of messages, the backups held 316 and 320 MiB if `main` also had 55 MB of unreceived messages, and at most 1 MiB otherwise. Compacting regardless could get the node killed, so the image would have to be streamed while the shard changes. `TestLogOfALargeShardIsCompacted` is expected to fail. |
