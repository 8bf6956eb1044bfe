# debugger-20: the scope `Command` was empty after a failure

Ids: debugger-20, debugger-23, debugger-26. Tier 3. Status: partly fixed (the native frames of a timed-out command in `bt` after `check = False`)

**Found by** an independent model that tested the debugger's clients.

**Symptom** At a breakpoint after `run_command(..., check = False)`, `info command` said "No command." Step Back from a failure in a `key` function skipped that function. `reverse-continue` spent an ignore count.

**Cause** The client asked the node only for the activities `command` and `failed`. The end of a timeline had a depth without the frames of builtins, and its statements one with them. The terminal counted hits in the past.

**Fix** It also asks for a thread that runs code or uses an artifact, which is when a node keeps a failed command. A frame knows its call depth. A hit in the past only deletes a temporary breakpoint.

**Test** `TestCommandScopeHasCommandThatHasJustFailed` in `test/dap`, `TestStepBackFromFailureStaysInKeyFunction` in `internal/debug/replay`, `TestHitInThePastSpendsNoIgnoreCount` in `test/cli`.

**Cost** One request to the node when that scope is opened.

**What is left** `TestStackHasTimedOutCommandThatWasNotChecked` in `test/native` shows it, as an expected failure.
