# native-6: steps in optimized code differ from GDB's

Ids: native-6. Tier 3. Status: open

**Found by** the differential test against GDB 13, once it ran with `-O2`.

**Symptom.** In 10 of 24 generated programs some step ends at another place. In two of the three that were read, the address is the same, and Allstop shows the first line of an inlined call where GDB shows its caller. Without optimization and with `-Og` all steps are equal.

**Cause.** The first difference was examined in 12 programs from each of GCC 12 and Clang 14, apart from the line that a hit names. Four runs had none, and seven could not be compared, because a condition's variable was optimized out or GDB's script failed.

| Runs | Difference | Judgement |
|---|---|---|
| 6 | A step within an inlined call jumps to another range of that call. GDB takes the start of any range for a new call, and shows the caller's line. Allstop stays in the call, at the same address. | Allstop's frame is the true one |
| 3 | A step into a function of Clang ends after the prologue, and GDB's at its entry | Chosen in [optimized-code](../optimized-code.md) |
| 1 | `next` ends in a landing pad, where GDB loses the step | As the manual says |
| 1 | A step starts from the line of the hit, and GDB's from the last statement at that address | It follows from the line that was shown |
| 2 | The instructions of an inlined call and its caller alternate. GDB stops where the call resumes, in the middle of a line, and Allstop goes on. | No statement begins there, so either end is arbitrary |

Copying GDB would make the first four worse, so nothing was changed.

**Test.** `TestStepsInOptimizedCodeEqualThoseOfGDB` (internal/exec/breakpoints) is expected to fail.
