# second-restore-is-ignored: a restore is taken for a repetition of the previous one

Tier 2. Status: fixed

**Found by** a tester of 69b156c4.

**Symptom.** In two restores of one pool, the operator had also declared a directory with a damaged `raft.db`. After the second, the nodes refused the controllers, and no build could start.

**Cause.** A marker [names the last indexes of all declared logs](late-restore-marker-fails-new-builds.md), and counted as a repetition if any of them was known. Every empty log has the index 1.

**Fix.** Only the highest index counts. That also covers an old backup that is declared in both restores.

**Test.** `TestRestoreCountsAlthoughItRepeatsAShorterLog` (internal/control/poolstate).

**Cost.** None.
