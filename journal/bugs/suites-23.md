# suites-23: the JUnit report of an interrupted suite showed no failure

Ids: suites-23. Tier 2. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** It omitted the unfinished tests, and had `failures="0"`.

**Cause** It listed only results.

**Fix** A test without a result is reported as failed.

**Test** `TestJUnitReportsUnfinishedTestsAsFailures` in `internal/build/testsuite`.
