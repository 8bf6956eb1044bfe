# debugger-28: one step released the hold of `allstop pause`

Ids: debugger-28. Tier 2. Status: fixed

**Found by** an independent model that tested the debugger's clients.

**Symptom** After `pause`, `debug --attach`, `next` and `quit`, the build ran.

**Cause** The end of any epoch cleared the holder.

**Fix** Only a resume does. If the last session leaves a held build during a step, the build is paused. A successor does not take the stop that cancels a step for the held epoch.

**Test** `TestHoldOutlastsSteps` in `test/dap`.

**Cost** None.
