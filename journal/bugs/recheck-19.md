# recheck-19: of failed tests that wrote one name in TMPDIR, only one had its file copied

Ids: recheck-19. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of test suites. It is a gap in 89077605.

**Symptom** Five failing tests appended to `$TMPDIR/log` and ended together. Some reports were missing, with the notice "file exists".

**Cause** All copies went to one directory, in which no file was replaced.

**Fix** Each failed run has its own directory, as in [recheck-12](recheck-12.md).

**Test** `TestFailedTestsWithOneTemporaryNameKeepAllReports` in `test/suites`.

**Cost** The reports are separate files, whereas `ctest` yields one.
