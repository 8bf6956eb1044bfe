# core-22: restart crashed an agent that was still loading the program

Ids: core-22. Tier 2. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** `allstop restart` during top-level code ended the agent with a nil dereference.

**Cause.** The restart interrupted the thread's only wait for the program, and the next attempt ran without one.

**Fix.** Every attempt waits for the program.

**Test.** `TestRestartWaitsForTheProgramToLoad`.

**Cost.** None.
