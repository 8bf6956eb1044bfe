# The cause of a late report

## Problem

At e8326789 the timing of a stop divided only the last node's time behind its gate, and said nothing of a report that missed the deadline. Of 280 late stops, 143 were late "before the node read the directive,
or after it sent the report", which could be the network or either of the controller's queues.

## Design

The coordinator notes when a directive enters and leaves the directive queue, when its report has been decoded, when the event loop takes it, and when its log lines are there. The node's own durations are in the report.
The network is the remainder, so no two clocks are compared. `allstop inspect BUILD timing` and `bench pool` show these for the last node. A report after the deadline belongs to no published timing, so the controller logs it as `late report`.

The remainder does not tell the two directions apart, and includes the time for which a saturated node has not read its socket. A report that arrives after the build's next stop has begun is not logged.

## What it showed

1,082 stops of `bench pool` on 480 one-core machines at 821248e33, in one run. Times are p50 / p99 in ms for the last node that reported before the publication.

| Directive queue | Network and socket queues | Agent | Event queue | Log lines |
|---|---|---|---|---|
| 0.5 / 37 | 38 / 160 | 44 / 200 | 0.0 / 1.3 | 0.0 / 0.0 |

So the controller's queues, which I had suspected, delayed almost no stop. Subtracting the medians of two rows also suggested 10 ms between the last report and the publication, but partial stops had shifted one of them.
`bench pool` now takes such differences within each complete stop.
