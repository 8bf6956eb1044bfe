# handled-sigtrap-shown-as-crash: a handled SIGTRAP is shown as a crash
Ids: handled-sigtrap-shown-as-crash. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** With a native breakpoint, a `SIGTRAP` that the program handles stops the build as a crash, and its real crash then does not.

**Cause.** A trap in another thread resets the action until the follower restores it, and the crash recorder read `/proc` meanwhile.

**Fix.** The recorder also asks the follower, which knows the program's own action.

**Test.** `TestHandledSIGTRAPIsNoCrash` (internal/exec/breakpoints).
