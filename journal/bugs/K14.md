# K14: a DAP stack had native frames or not, by the timing of requests

Ids: K14. Tier 1. Status: partly fixed (pending messages beyond 32 MiB lose their values if a node fails during the stop)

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

**A failure before the fetch.** The node can fail between its report and its answer, and the coordinator fetches at most 32 MiB. Such messages were dropped from the next revision.
They now stay pending, with the sender, receiver and sequence from the report, and with `<unavailable: its node has failed>` in place of the value. That revision is partial, like one with an unreachable thread, which has no variables either.
`refresh` shows the values after the recovery. A report only counts the mailbox of a thread that is moving, so those messages have the sender and sequence 0.

Keeping the values too was rejected. No stop could be announced before they had left the node and a backup had the events that led to them. An outbox holds 16 MiB, so that wait has no bound below the 300 ms of a stop.

**Test.** `TestMessageOfAnEndedSenderStaysPendingWhenItsNodeFails` and `TestMessageStaysPendingIfItsNodeFailsBeforeItIsFetched`. `TestFailureOfNodeWithOnlyAMessageInFlightMakesARevision` required the loss of the message, and now requires that it stays.
`TestMessageKeepsItsValueIfItsNodeFailsBeforeItIsFetched` is expected to fail.

**Cost.** One request after each stop to each node that has a message in flight and no thread.

**Narrowed.** The report of such a node now counts only with its messages, so only those beyond 32 MiB can lose their values: `TestMessageBeyondTheRetainedSizeKeepsItsValueIfItsNodeFails` is expected to fail. See [the decision](../frozen-log-and-two-clocks.md).

**Closed.** Impossible beyond 32 MiB: see [the limits of pools and stops](../undecidable-cases.md).

**Checked by an independent model:** see [the review](../review-of-watched-commands.md).

**Fetching the rest after the announcement** was considered, and not built. It would shorten the time in which a failure loses values from the whole stop to that of the fetch, but not end it. The coordinator would have to hold up to 16 MiB for each node,
or write that to its disk, at every stop. `TestMessageBeyondTheRetainedSizeKeepsItsValueIfItsNodeFails` (internal/stop/epoch) is an expected failure again.
