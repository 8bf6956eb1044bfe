# breakpoint-crashes-remapped-code: a trap in moved code crashes the program
Ids: breakpoint-crashes-remapped-code. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** A program that moves its code to anonymous memory and calls `dlopen` dies of `SIGTRAP`.

**Cause.** The traps of a process were derived from its file mappings alone.

**Fix.** Each module records the addresses at which the command has had it. In executable memory without a file name, a site applies if its 15 bytes are at such an address. That also holds in a child, and the breakpoints keep hitting.

**Test.** `TestTrapsLeaveUnusualProgramsUnchanged/move_code` (internal/exec/breakpoints).
