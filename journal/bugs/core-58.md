# core-58: a broken disk on the only node of a second zone fails every sync

Ids: core-58. Tier 2. Status: not changed (the manual promises this refusal)

**Found by** reading, by an independent model that tested the core, and then reproduced.

**Symptom** With nodes in the zones a, a, a and b, and the disk of the last one shut down, every `run` exited with 3 and named that disk. `allstop drain` of that node restored service.

**Cause** A sync needs two failure domains, and an impaired node keeps its zone in service.

**Fix** None. Confirming the sync within one zone would break the promise of two failure domains, and [the manual](../../docs/artifacts.md) says that a sync fails if no second one has room. The error is explicit, and nothing is lost.

**Test** None.
