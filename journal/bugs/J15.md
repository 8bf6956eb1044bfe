# J15: a briefly full queue of signals goes unnoticed
Ids: J15. Tier 1. Status: open (suspected, not attempted)

**Found by** a review of the journal, by reading. Nobody has reproduced it.

**Symptom.** While the node's account is at its limit on pending signals, a signal of a command loses its sender or merges with an earlier one.

**Cause.** The kernel gives no error for that. The node reads the count at the next stop, when the queue can have room again.

**Fix.** None. The other two cases of this row are covered by [watched-commands](../watched-commands.md): a host with its own listener has all calls traced, and a terminal that is opened only for reading keeps a run out of the cache.

**Test.** None, since it needs the queue to empty between a call and its stop.
