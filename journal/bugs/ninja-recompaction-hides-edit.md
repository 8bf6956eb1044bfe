# ninja-recompaction-hides-edit: `ninja -t recompact` hides an edit

Ids: ninja-recompaction-hides-edit. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom** An edited linker script was never linked after a recompaction had dropped the line of a removed edge.

**Cause** The checkpoint had one digest of all lines, so a shorter log counted as a build by Ninja, whose changes are adopted.

**Fix** The checkpoint also has a hash of each entry. A compacted log without a new entry is no build.

**Test** `TestRecompactionThatDropsARemovedEdgeHidesNoEdit`.

**Cost** The checkpoint grows by 8 bytes for each output.
