# core-23: the death of a supervisor becomes the command's result

Ids: core-23. Tier 2. Status: fixed

**Found by** an independent model that tested the core

**Symptom** After SIGKILL of `allstop-supervisor`, the command has the exit code 137.

**Cause** The agent made up an exit, and did not repeat the command.

**Fix** The node repeats the command up to three times, and then fails the call with "lost the supervisor". Commands on the client are unchanged, because they run only once.

**Test** `TestCommandRunsAgainAfterTheDeathOfItsSupervisor` in `test/recovery`.

**Cost** A command without isolation that kills its own supervisor runs four times.
