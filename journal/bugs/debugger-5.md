# debugger-5: Restart Frame in the past showed a step, and left a hidden restart

Ids: debugger-5. Tier 1. Status: fixed

**Found by** an independent model that tested the debugger's clients.

**Symptom** After Step Back, Restart Frame moved one statement forward in the past, and a later Continue restarted the thread.

**Cause** The step that follows the restart was replayed, because the thread was in its past.

**Fix** That step is taken in the present.

**Test** `TestRestartFrameInThePastRestartsThread` in `test/dap`.

**Cost** None.
