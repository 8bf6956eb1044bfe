# crashes-2: a drain during the stop at a crash can change the verdict

Ids: crashes-2. Tier 1. Status: fixed

**Found by** an independent model that combined native stops with drains.

**Symptom** The debugger has stopped at a crash, and its node is drained or gets `SIGTERM`. The debugger says that the command starts again. If the crash is intermittent, that run passes and so does the build, which fails without the debugger or without the drain.

**Cause** At that stop the process is alive, so the command has no result yet. After 2 s a handover gives it up like any frozen command (`awaitsCommands`).

**Way to a fix** The handover carries the crash as the command's result. That is only right if the crash decides the exit code, which is unknown for a child of a script, and for a sanitizer that goes on. A drain could instead wait for the resume, but `SIGTERM` cannot.

**Test** `TestDrainKeepsTheVerdictOfACrashThatHasStoppedTheDebugger` in `test/native`, as an expected failure.

Fixed by logging the crash; see [shown-crashes](../shown-crashes.md).
