# native-edits-stall-process: frequent edits of a native breakpoint stall its process

Ids: native-edits-stall-process. Tier 2. Status: fixed

**Found by** a tester.

**Symptom.** With a condition or message edited every 20 ms, a small C++ program made 5 to 10% of its passes. One with `<regex>` made none in ten minutes.

**Cause.** A confirmed breakpoint must not be passed, so a process waits for the sites of the newest set. For each edit the locator parsed every module again, also libraries without the file. If that took longer than the interval, its answer was always outdated.

**Fix.** A location without sites is not searched again. A module that gets new queries a second time stays loaded for 10 s, with the sites of each location, so an edit only compiles its expression.
In the same runs of 3 s, on a busy host, the programs now make 73 and 89% of their passes with an edited condition, and 100 and 59% with an edited logpoint. A process still waits while edits follow faster than their expressions compile.

**Test.** `TestEditOfABreakpointDoesNotLoadItsModuleAgain` (internal/exec/breakpoints).

**Cost.** For 10 s after an edit, up to 16 modules keep their tables in memory and their files allocated.
