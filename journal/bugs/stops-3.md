# stops-3: the stop for a divergence at a return has no variables
Ids: stops-3. Tier 3. Status: fixed

**Found by** an independent model that tested stops.

**Symptom** When the debugger stops because a retried thread has returned without repeating an earlier send, its frame has no variables, and expressions fail with "frame 0 is out of range".

**Cause** `failAtReturn` trapped after `RunEntry` had returned and released its frames.

**Fix** The exit of a run keeps the frame of the entry function, which that stop shows at the line of its `def`.

**Test** `TestDivergenceAtReturnHasVariables` in `test/dap`.

**Cost** The variables of that function stay in memory until its result has been checked.
