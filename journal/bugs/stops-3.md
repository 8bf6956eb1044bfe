# stops-3: the stop for a divergence at a return has no variables
Ids: stops-3. Tier 3. Status: open

**Found by** an independent model that tested stops.

**Symptom** When the debugger stops because a retried thread has returned without repeating an earlier send, its frame has no variables, and expressions fail with "frame 0 is out of range".

**Cause** From reading, not confirmed: `failAtReturn` traps after `RunEntry` has returned, without `unwoundFrames`.

**Fix** None.

**Test** `TestDivergenceAtReturnHasVariables` (test/dap), an expected failure in 2 of 2 runs.
