# suites-12: a write was dropped because of a change time

Ids: suites-12, suites-22. Tier 1. Status: fixed

**Found by** an independent model that tested the test runner.

**Symptom** After a `chmod` that changed nothing, or with a build directory whose times are in seconds, a test's write vanished and its dependent passed on the old file.

**Cause** Any change time after the start of the run counted as a later write by the user.

**Fix** The content decides. A mode that the user has changed is kept. If the user has written the file, the command's version goes to `.allstop/preserved`, and a notice names it.

**Test** `TestChangesOfOtherProcessesDuringATestSurvive` in `test/suites`; `TestChangeOfMetadataDropsNoWrite` and `TestWriteToAFileThatTheUserHasWrittenIsPreserved` in `outputdownload`.

**Cost** As for suites-11.
