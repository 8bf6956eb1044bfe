# stops-12: after `allstop pause`, a step over the end of main gave a stop without threads

Ids: stops-12. Tier 3. Status: fixed

**Found by** an independent model that tested stops.

**Symptom.** After `allstop pause`, a step out of `main` gave a complete stop with an empty list of threads, in 15 of 30 builds.

**Cause.** The fix of clients-34 kept every stop that a pause requires. The hold of `allstop pause` lasts through all steps, so it counted as such a pause.

**Fix.** The empty stop is published only for a pause during that step, or if an earlier coordinator may have published it.

**Test.** The case "earlier hold" of `TestStepOverTheEndOfTheLastThreadResumesTheBuild` in `internal/stop/epoch`.

**Cost.** None.
