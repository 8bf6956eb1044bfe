# uncommitted-hit-repeats: a hit repeats if its backups are silent and its node dies

Ids: uncommitted-hit-repeats. Tier 1. Status: open (suspected)

**Found by** the author of that wait, and a reviewer of the guarantees.

**Symptom.** Suspected, and not reproduced: the recovered thread stops at the same pass again. Whether a hit count then doubles was not examined.

**Cause.** [A report waits for the commit of its hits](../committed-hits.md) for at most 170 ms, so that silent backups do not make a stop partial.

**Test.** None.
