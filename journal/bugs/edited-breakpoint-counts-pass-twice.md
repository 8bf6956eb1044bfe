# edited-breakpoint-counts-pass-twice: a recovery applied an edit to passes before it

Ids: edited-breakpoint-counts-pass-twice. Tier 1. Status: fixed

**Found by** a tester of 6d2c6a85.

**Symptom.** A thread made three passes and slept. The hit count was edited from 100 to 2, and its node was killed. It stopped at the fourth pass, and without the crash at the fifth. A logpoint that became a breakpoint stopped at the pass that it had logged.

**Cause.** A recovered thread goes on from its logged position with the present breakpoints. That position was inside its last logged pass, or before all passes that had logged nothing.

**Fix.** An edit now has one point in each thread's history.

- When a node gets a new or edited breakpoint, each thread that can reach a breakpoint logs its position at its present or next safe point.
- A position inside a pass has the highest id that the site's breakpoints had at its start. The recovered pass skips breakpoints that were added since, and completes an edited one under the form that has counted or written it. This covers an edit between the crash and the recovery, and replaces the check of [edited-logpoint-repeats-pass](edited-logpoint-repeats-pass.md).

The confirmation of an edit does not wait for those positions. If the node dies before their commit, the thread makes again the passes that had neither been counted nor shown, now after the edit, as a slower thread would have.

**Test.** `TestEditedBreakpointSkipsEarlierPassesAfterACrash` (test/stops) and `TestResumedPassCompletesUnderItsEarlierBreakpoints`. The differential simulation compares edits without and with a crash or drain:
of 8 seeds, 6 find the mutant `edit-repeats-pass`, and 6 `edit-logs-no-position`.

**Cost.** One record for each such thread and change, in batches of 256 threads for each hold of the build's lock. With 100,000 waiting threads on four nodes of a loaded host, a new breakpoint was confirmed after 91 and 58 ms against 19 and 23, and a pause right afterwards took 470 and 507 ms against 291 and 442; it was partial in all four runs. New fields: `ExecutionPoint.last_breakpoint_id`, which older logs lack, and `EarlierBreakpointForm.is_logpoint`.
