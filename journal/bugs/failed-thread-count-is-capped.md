# failed-thread-count-is-capped: the summary said "1,000 threads failed" for any larger number

Ids: failed-thread-count-is-capped. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** `inspect` gave the number of listed threads as that of the failed ones.

**Cause.** The cut stored no total.

**Fix.** It stores the number of omitted threads, and each node that of its omitted crashes. The summary says "4,000 threads failed, of which 1,000 are listed". A cut of an earlier release has no such number.

**Test.** `TestSummaryCountsTheFailedThreadsThatTheCutOmits`.

**Cost.** None.
