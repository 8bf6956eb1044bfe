# priorities-1: a test that a yield fails by its output does not run again
Ids: priorities-1. Tier 2. Status: fixed

**Found by** the author of the yields, by reading. An independent model reproduced it.

**Symptom.** A test of a low build has `FAIL_REGULAR_EXPRESSION` and its own timer of 7 s, and yields for 9 s. It prints the pattern and exits with 0, and under `--label` the run fails. It passes without the yield, and so does its twin that exits with 1.
The manual promises another run. Without `--label`, which was not tried, the rule for flaky tests can also let the first failure stand.

**Cause.** The node decides on the rerun, and knows only the exit code. The client matches the patterns, and does not know of the yield.

**Fix.** The report of a command that has exited with 0 says whether it has yielded. If the client then finds the test failed, it discards that run and asks for one that keeps its slots.
That also covers `WILL_FAIL` and the protocols of Meson. A run that has used its node's network stands, as always.

**Test.** `TestTestThatFailsByItsOutputAfterAYieldRunsAgain` (test/operations).
