# debugger-20: the scope `Command` was empty after a failure

Ids: debugger-20, debugger-23, debugger-26. Tier 3. Status: fixed

**Found by** an independent model that tested the debugger's clients.

**Symptom** At a breakpoint after `run_command(..., check = False)`, `info command` said "No command." Step Back from a failure in a `key` function skipped that function. `reverse-continue` spent an ignore count.

**Cause** The client asked the node only for the activities `command` and `failed`. The end of a timeline had a depth without the frames of builtins, and its statements one with them. The terminal counted hits in the past.

**Fix** It also asks for a thread that runs code or uses an artifact, which is when a node keeps a failed command. A frame knows its call depth. A hit in the past only deletes a temporary breakpoint.

**Test** `TestCommandScopeHasCommandThatHasJustFailed` in `test/dap`, `TestStepBackFromFailureStaysInKeyFunction` in `internal/debug/replay`, `TestHitInThePastSpendsNoIgnoreCount` in `test/cli`.

**Cost** One request to the node when that scope is opened.

**Second fix** `bt` also prints the native frames of a command that has timed out or crashed under `check = False`, which costs one request to the node. They follow the thread's stack, which they are no part of, since `run_command` has returned; an editor gets them from the report `native`. `TestStackHasTimedOutCommandThatWasNotChecked` in `test/native` shows it.
