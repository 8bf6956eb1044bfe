# signals-5: after one Ctrl-C a Meson suite waited without a limit

Ids: signals-5. Tier 2. Status: fixed

**Found by** an independent model that tested interrupts and timeouts.

**Symptom** A local bash test that ran `timeout 40 PROGRAM` kept Allstop waiting beyond the timeout of the test.

**Cause** Since the fix of [clients-55](clients-55.md), the first process had no time limit after SIGINT. bash defers that signal until its child exits, and `timeout` is in another process group.

**Fix** That of [signals-2](signals-2.md).

**Test** `TestInterruptedMesonTestGetsSIGTERM` in `test/suites`, whose script survives the signal.

**Cost** As in signals-2.
