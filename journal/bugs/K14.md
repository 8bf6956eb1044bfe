# K14: a DAP stack had native frames or not, by the timing of requests

Ids: K14. Tier 1. Status: partly fixed (a message is still dropped if its node fails before the coordinator has fetched it)

**Found by** the project's own notes on native stacks.

**Symptom** Above 1,000 threads or 64 commands, a `stackTrace` within 100 ms of one for another thread had no native frames.

**Cause** That timing marked a listing, which did not wait for the nodes.

**Fix** Every stack has its native frames. The timing only decides whether one request fetches those of all threads.

**Test** `TestListingOfAnySizeHasNativeFrames` in `test/native`. It replaces `TestOnlySmallListingHasNativeFrames`, which required the omission.

**Cost** A client that lists all stacks, such as Helix, waits for the nodes at each stop. `BenchmarkListing` (4,000 stacks, 8 nodes on four cores, load average 237, three listings each) took 2,880 ms with 600 commands against 119 ms at d0559017, and 80 against 65 ms with one.

## The pending message

**Symptom.** A message whose sender has ended disappears from the snapshot when its node fails.

**Cause.** A report has only the headers of messages, and each listing asked the node for the values.

**Fix.** As soon as a stop is published, the coordinator fetches the messages of each node without threads, up to 32 MiB in an epoch. The failure of that node then changes neither the snapshot nor its revision.
A node with threads is different: its failure makes a revision in any case, which leaves out the messages that only it held, as documented.

**What is left.** The node can fail between its report and its answer. Closing that interval means that no stop is announced before the values have left the node, and a backup has the events that led to them,
since a value that has been shown must survive a failure. An outbox holds 16 MiB and a backup can be slow, so that wait has no bound below the 300 ms of a stop.
In the interval no client has seen the message, only its count. Beyond 32 MiB the limit is the controller's memory. In both cases the next revision is partial, and `refresh` restores the message after the recovery.

**Test.** `TestMessageOfAnEndedSenderStaysPendingWhenItsNodeFails`. What is left: `TestMessageStaysPendingIfItsNodeFailsBeforeItIsFetched`, an expected failure.

**Cost.** One request after each stop to each node that has a message in flight and no thread.
