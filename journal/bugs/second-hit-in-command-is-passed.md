# second-hit-in-command-is-passed: the second of two native hits in one command was not shown

Ids: second-hit-in-command-is-passed. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** Two native threads hit different breakpoints together. The stop named one, and Continue passed the other.

**Cause.** The snapshot had both hits, but the debugger showed one hit for each thread of the build.

**Fix.** The stop counts the native threads that hit, and names all their breakpoints. Their stacks come first, at the positions of their hits, and their labels begin with "hit in". A step of either starts from its own hit.

**Test.** `TestStopsNameTheBreakpointsOfAllNativeThreadsThatHit`.

**Cost.** None.
