# recheck-15: an unreadable file ended the copy of a failed test's TMPDIR

Ids: recheck-15. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of test suites. It is a gap in 89077605.

**Symptom** A test left a file with mode 0 and a report on a node that is not root. The report was not copied.

**Cause** The scan returned at its first error.

**Fix** The scan of `TMPDIR` skips files and directories that the node may not read. The notice names the first one.

**Test** `TestUnreadableTemporaryFileDoesNotEndTheCopy` in `test/suites`.

**Cost** None.
