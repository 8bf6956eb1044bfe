# debugger-17: an edge that had stopped at a breakpoint took its cached result

Ids: debugger-17. Tier 2. Status: fixed

**Found by** an independent model that tested the debugger's clients.

**Symptom** With a breakpoint on an edge whose output had been removed, the compiler never ran.

**Cause** The run was forced only if no call lay between the hit and the command, and the thread of an edge first asks the client.

**Fix** `ThreadImage.has_hit_since_command` lasts until the next command, also across a move or a recovery.

**Test** `TestEdgeThatStoppedAtBreakpointBypassesCache` in `test/native`.

**Cost** In any program, the next command after a hit now misses the cache, even if other calls precede it.
