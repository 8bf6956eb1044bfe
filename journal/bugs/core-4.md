# core-4: a drain made threads pass a breakpoint unseen

Ids: core-4. Tier 1. Status: fixed

**Found by** an independent model that tested stops, messages and logs.

**Symptom.** A debugger that continued from hit to hit missed an iteration in about one drain of six.

**Cause.** The old owner logged the hit as reported. The coordinator dropped it, because the shard had a new owner, and consumed it. The new owner then skipped that site.

**Fix.** The event log keeps the hit until a directive consumes it, and a recovered thread repeats it with its first id. The coordinator consumes no hit whose shard has
left the reporting node, and drops a repetition of one that it has shown (`stop/epoch/hits.go`).

**Rejected on paper.** Logging a hit only at its consumption shows it twice after a crash in its stop. A position in the history does not identify a hit, because
`continue_as` repeats positions. The shown hits are not saved: a hit is shown twice only if the coordinator and the node both fail between a resume and the commit that
follows it.

**Test.** `TestHitIsNotConsumedWhileItsShardLeavesTheNode`, `TestRepeatedHitIsShownOnlyIfItsOriginalWasNot`, and `TestShownHitIsNotRepeatedAfterARecovery` for the
opposite error.

**Cost.** One more record for each hit. A repeated hit that was shown freezes the build for one abandoned stop.
