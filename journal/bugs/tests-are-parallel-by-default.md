# tests-are-parallel-by-default: the manual omits the default of `-j`

Ids: tests-are-parallel-by-default. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom** A suite that relies on the order of its tests passed under `ctest`, and failed under `allstop test`.

**Cause** The manual said that `-j` is "as in `ctest`".

**Fix** It states the default, and names `-j 1`.

**Test** None; only the manual has changed.

**Cost** None.
