# native-6: steps in optimized code differ from GDB's

Ids: native-6. Tier 3. Status: open

**Found by** the differential test against GDB 13, once it ran with `-O2`.

**Symptom.** In 10 of 24 generated programs some step ends at another place. In two of the three that were read, the address is the same, and Allstop shows the first line of an inlined call where GDB shows its caller. Without optimization and with `-Og` all steps are equal.

**Cause.** Not examined.

**Test.** `TestStepsInOptimizedCodeEqualThoseOfGDB` (internal/exec/breakpoints) is expected to fail.
