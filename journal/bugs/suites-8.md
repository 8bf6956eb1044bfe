# suites-8: transfers and failovers counted against a timeout

Ids: suites-8, suites-21. Tier 2. Status: fixed

**Found by** an independent model that tested the test runner.

**Symptom** A test of 0.3 s timed out while its node waited for the coordinator, and one of 0.5 s while 20,000 files arrived.

**Cause** The timeout ran while the agent held the test's system call.

**Fix** The node measures the waits for the user's files, and extends the timeout by them.

**Test** `TestTimeoutLeavesOutTheWaitForFiles` in `test/suites`.

**Cost** While one process of a test waits, its others run without a charge.
