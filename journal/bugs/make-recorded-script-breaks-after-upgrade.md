# make-recorded-script-breaks-after-upgrade: a recorded script fails after an upgrade of Allstop
Ids: make-recorded-script-breaks-after-upgrade. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** The compiler exited with 127.

**Cause.** The launcher scripts, which [tracing](../make.md) has since replaced.

**Fix.** There is no script.

**Test.** `TestLauncherAndRecordedPathWorkOutsideABuild` (test/makepool).
