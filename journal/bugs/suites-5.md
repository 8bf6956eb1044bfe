# suites-5: a test that timed out on the client passed

Ids: suites-5. Tier 1. Status: fixed

**Found by** an independent model that tested the test runner.

**Symptom** A test whose child kept the output open was killed at its timeout, and reported as passed.

**Cause** `waitForCommand` took the exit code 0 of the first process for an end in time.

**Fix** An expiry is a timeout whatever the exit code.

**Test** `TestTimeoutOnTheClientIsAFailureWhateverTheExitCode` in `test/suites`.

**Cost** None.
