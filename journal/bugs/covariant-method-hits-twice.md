# covariant-method-hits-twice: a breakpoint on a covariant method hits twice
Ids: covariant-method-hits-twice. Tier 1. Status: fixed

**Found by** a tester of this round.

**Symptom.** Each call through a second base class stops twice. The sites in thunks had introduced this; no release has it.

**Cause.** One thunk jumps to another, which calls the method, and only one branch was followed.

**Fix.** A thunk that branches to another thunk of its method gets no site.

**Test.** `TestBreakpointHitsOnceInEachPass` (internal/exec/breakpoints).
