# static-program-loses-ignored-sigtrap: the child of a static program loses an ignored SIGTRAP
Ids: static-program-loses-ignored-sigtrap. Tier 1. Status: fixed

**Found by** a tester of this round.

**Symptom.** With any breakpoint, the shell that `system` starts has the default action.

**Cause.** The follower read the action into the memory above the stack pointer. A new child of `posix_spawn` is at the end of its stack, so the call failed, and the action counted as the default.

**Fix.** It uses the memory below the stack pointer.

**Test.** `TestChildInheritsAnIgnoredSIGTRAP` (internal/exec/breakpoints).
