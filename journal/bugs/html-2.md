# html-2: the report omitted or misstated messages, locations, waits, cycles and counts

Ids: html-2, html-3, html-4, html-5, html-6, html-7, html-8. Tier 3. Status: fixed

**Found by** an independent model that compared the report with `allstop inspect`.

**Symptom** See the list under Fix.

**Cause** Each limit was applied without regard to what it cut off.

**Fix** The ten fullest mailboxes have half of the budget (html-2). A target has no spawn site (html-3). The four threads that most others wait for have their own box and frames (html-4). Members of cycles are never merged with other threads, and are always red (html-5). The count of earlier output lines is stated as a lower bound (html-6). A box keeps its line number, `argv` and the locals of every frame their 4,000 characters, and a long output line both of its ends (html-7). The page of `--report-on-failure` counts the failures that followed its stop (html-8).

**Test** `mailboxes_test.go`, `output_test.go` and `selection_test.go` in `internal/debug/htmlreport`, `TestFailureReportCountsLaterFailures` in `internal/cli`. The changes for html-6 and for the 4,000 characters have no test.

**Cost** One more query for each abbreviated local below the fifth frame.
