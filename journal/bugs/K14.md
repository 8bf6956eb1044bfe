# K14: a DAP stack had native frames or not, by the timing of requests

Ids: K14. Tier 1. Status: partly fixed (the second half: a revision can drop a pending message when a node without threads fails)

**Found by** the project's own notes on native stacks.

**Symptom** Above 1,000 threads or 64 commands, a `stackTrace` within 100 ms of one for another thread had no native frames.

**Cause** That timing marked a listing, which did not wait for the nodes.

**Fix** Every stack has its native frames. The timing only decides whether one request fetches those of all threads.

**Test** `TestListingOfAnySizeHasNativeFrames` in `test/native`. It replaces `TestOnlySmallListingHasNativeFrames`, which required the omission.

**Cost** A client that lists all stacks, such as Helix, waits for the nodes at each stop. `BenchmarkListing` (4,000 stacks, 8 nodes on four cores, load average 237, three listings each) took 2,880 ms with 600 commands against 119 ms at d0559017, and 80 against 65 ms with one.

## The pending message

**Symptom.** A message whose sender has ended disappears from the snapshot when its node fails.

**Cause.** Only that node holds the message. fault-suite.md has four rejected remedies.

**Fix.** Partly: since K19, `refresh` follows the recovered shard, which holds the message again.

**Test.** `TestMessageOfAnEndedSenderStaysPendingWhenItsNodeFails`, an expected failure.
