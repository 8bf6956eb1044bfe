# suites-17: the extra run for a core file hung the suite

Ids: suites-17. Tier 2. Status: fixed

**Found by** an independent model that tested the test runner.

**Symptom** A test crashed while it held a lock file, for which its extra run then waited.

**Cause** That run had only the test's own timeout.

**Fix** It may take 10 s and four times as long as the first run.

**Test** `TestCrashIsReportedAlthoughItsRepetitionHangs` in `test/suites`.

**Cost** If it times out, debuggers show its hang instead of the crash.
