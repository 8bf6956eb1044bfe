# priorities-1: a test that a yield fails by its output does not run again
Ids: priorities-1. Tier 2. Status: open

**Found by** the author of the yields, by reading. An independent model reproduced it.

**Symptom.** A test of a low build has `FAIL_REGULAR_EXPRESSION` and its own timer of 7 s, and yields for 9 s. It prints the pattern and exits with 0, and under `--label` the run fails. It passes without the yield, and so does its twin that exits with 1.
The manual promises another run. Without `--label`, which was not tried, the rule for flaky tests can also let the first failure stand.

**Cause.** The node decides on the rerun, and knows only the exit code. The client matches the patterns, and does not know of the yield.

**Fix.** None yet. The result has to report the yield, and the client has to ask for a run that keeps its slots.

**Test.** `TestTestThatFailsByItsOutputAfterAYieldRunsAgain` (test/operations) is expected to fail.
