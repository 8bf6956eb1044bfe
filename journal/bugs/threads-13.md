# threads-13: a join in an undone run hides a failure, and the build succeeds

Ids: threads-13. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of recovery.

**Symptom.** A thread goes back for a lost output, joins a failed thread with `check = False`, and diverges. After the undo it takes another branch and never joins. The build succeeds.

**Cause.** The fix of [core-50](core-50.md) assumed that nothing observes a run that can be undone, but its joins told the coordinator that the failure was collected.

**Fix.** Such joins are kept in `RewindUndo.joined_failures`, and count only once the rewind cannot be undone (`commitRewind`). Forbidding the undo after such a join was rejected on paper, since it brings back core-50 for threads that join in both branches.

**Test.** `TestJoinOfAnUndoneRunCollectsNoFailure` (test/recovery). `TestJoinsCollectFailuresOnceARewindCannotBeUndone` covers the shard.

**Cost.** One field in the event log.
