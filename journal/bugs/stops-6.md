# stops-6: after a failover, a recovered thread stopped again at a hit that had been shown

Ids: stops-6. Tier 1. Status: fixed

**Found by** the simulation, once it looked for repeated hits ([K36](K36.md)): 5 of 100 seeds.

**Symptom.** A hit was shown and resumed, its node failed, and then the coordinator did. The next stop showed that hit again.

**Cause.** A recovered thread repeats a hit whose consumption is not in its event log. Only the memory of the coordinator said which hits it had shown.

**Fix.** The saved debug state and its record of a stop have those hits.

A stop does not wait for backups. If a node dies before a backup has its hit, and before any variable was read, the thread still goes on from an earlier point, and hits again.

**Test.** `TestSuccessorShowsNoRepetitionOfAShownHit`, and `recordHits` in the simulation.

**Cost.** The debug state has an entry for each live thread that has hit.
