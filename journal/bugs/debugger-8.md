# debugger-8: another hit in the same epoch hid a failure

Ids: debugger-8. Tier 1. Status: fixed

**Found by** an independent model that tested the debugger's clients.

**Symptom** The stop had the reason `breakpoint` and no text, and Continue let the other thread fail.

**Cause** The focus went to a step, else to the lowest thread id, and clients showed only the text of the focused hit.

**Fix** A failure outranks all other hits (`snapshot.RankHit`), also among the hits of one thread. The warnings of a stop list the other failures and the errors in conditions.

**Test** `TestFocusPrefersFailure` in `internal/stop/snapshot`, `TestWarningsHaveErrorsOfOtherHits` in `internal/debug/debugger`.

**Cost** A step that ends in the same epoch as another thread's failure loses the focus.
