# debugger-20: the scope `Command` was empty after a failure

Ids: debugger-20, debugger-23, debugger-26. Tier 3. Status: partly fixed (debugger-23, debugger-26, and the native frames of a timed-out command in `bt` after `check = False`)

**Found by** an independent model that tested the debugger's clients.

**Symptom** At a breakpoint after `run_command(..., check = False)`, `info command` said "No command."

**Cause** The client asked the node only for the activities `command` and `failed`.

**Fix** It also asks for a thread that runs code or uses an artifact, which is when a node keeps a failed command.

**Test** `TestCommandScopeHasCommandThatHasJustFailed` in `test/dap`.

**Cost** One request to the node when that scope is opened.
