# leaving-nodes-trust-damaged-copy: a scale-down loses synced artifacts if the holder that stays has a damaged copy

Tier 1. Status: fixed

**Found by** a tester of 6d2c6a85.

**Symptom.** Two of three holders got `SIGTERM`, and the copies on the third had a bad sector. Both agents exited with 0, and 12 of 12 artifacts were lost.

**Cause.** A leaving node was content with one confirmation, which the holder gave from its index. The scrubber reads only 1 MiB/s, so damage can stay unnoticed for a day.

**Fix.** After the first confirmation, the leaving node asks the other nodes of the placement whether they have a copy too, which transfers nothing. For each artifact without a second holder, the first reads its copy, and fetches it again if it is damaged.

**Rejected.** Verifying every copy: a node with 100 GB could not do that within `--leave-timeout`, so each ordinary departure would exit with code 3.

**Test.** `TestDepartureReplacesTheDamagedCopyOfTheOnlyHolderThatStays` and `TestDepartureReadsNoCopyThatTwoStayingNodesHave` (internal/store/artifact).

**Cost.** Up to three more rounds of requests without content for each departure, and one read of each artifact that only one staying node has. If that read does not fit into the timeout, the agent exits with code 3. The requests have three new fields.
