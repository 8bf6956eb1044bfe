# core-39: `get_time_ms` returned a stale time after a rewind

Ids: core-39. Tier 1. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** `get_time_ms()` gave 61 after `sleep_until_ms(20000)`.

**Cause.** Since the fix of core-27, a redo can end in times that the second run omits. Nothing discarded them.

**Fix.** Such a redo marks the sleeps of the earlier run. A sleep discards the times before the next mark, and a checkpoint, send or other ordered call discards the rest. A command discards none.

**Test.** `TestRewoundThreadGetsNoStaleTime`.

**Cost.** One redo step for each sleep. Wire format: `Redo.has_sleep_steps`.
