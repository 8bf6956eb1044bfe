# debugger-16: a step of a thread that moved ended in the wrong place

Ids: debugger-16, debugger-25. Tier 1. Status: fixed

**Found by** an independent model that tested the debugger.

**Symptom.** After a drain Step Over went backwards. After load balancing Step Out ended inside the same function.

**Cause.** The new node began the step anew, as a Step Into from the end of the replay.

**Fix.** When a step blocks, its node tells the coordinator the attempt, call depth and site count at which it began. The directives carry that origin, and any node that starts the thread continues the step from it. A drain may still cancel the step, which the stop says.

**Test.** `TestStepFollowsAThreadToALargerNode`, `TestStepOfADrainedThreadNeverGoesBack`.

**Cost.** None.
