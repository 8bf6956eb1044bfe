# large-report-delays-stop-of-other-build: a large build's stop makes a small one's partial

Ids: large-report-delays-stop-of-other-build. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** While a build with 300,000 threads on one node stopped, 7 of 8 stops of a small build with the same coordinator were partial.

**Cause.** One goroutine read the node's control link, and built each report before it read the next directive. The small report then waited behind the large one on that link.

**Fix.** A node handles the frames of each build in a goroutine of their own. A report above 256 KiB is encoded outside the link's mutex and uses the bulk link. The coordinator ignores a report that a later one has overtaken.

**Test.** `TestBlockedHandlerDoesNotDelayTheDirectiveOfAnotherBuild` and `TestLargeReportDoesNotDelayTheReportOfAnotherBuild` in internal/net/membership.

**Left.** A report waits for its log lines, which share the bulk link with large reports. The model in spec/ assumes that reports arrive in order with a node's other control frames.
