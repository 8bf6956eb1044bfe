# core-17: a step over a polling loop, or into a child that never starts, never ended

Ids: core-17, core-19. Tier 2. Status: fixed

**Found by** an independent model that tested stops, messages and logs.

**Symptom.** The build spun for ever, or ran to its end without a stop.

**Cause.** A poll never asked for the build to run, although neither mailbox nor clock changes in a step. A child that ended before its first statement did not end the step.

**Fix.** The hundredth empty poll or clock reading of a step resumes the whole build, as a wait does. The end of such a child completes the step.

**Test.** `TestStepOverAPollingLoopEnds`, `TestStepIntoAChildThatNeverStartsEnds`.

**Cost.** A step that reads the clock a hundred times for another reason also lets the other threads run.
