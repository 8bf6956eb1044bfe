# signals-11: a generator that had never failed overwrote the user's edits

Ids: signals-11. Tier 1. Status: fixed

**Found by** an independent model that tested interrupts and timeouts.

**Symptom** Ninja created a file with a generator without inputs. The user edited it, moved it aside, built another target with Allstop and moved it back. The next build replaced it.

**Cause** `invalidateUntimedEntry` also logs the hash 0 and the time 0, for an edge that Ninja ran and whose output is absent. The fix of [signals-6](signals-6.md) took that for a failure.

**Fix** That fix is reverted.

**Test** `TestGeneratorKeepsOutputThatWasTemporarilyAbsent` in `test/ninjapool`.

**Cost** signals-6 is open again.
