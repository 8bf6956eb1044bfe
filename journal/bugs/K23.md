# K23: a lost envelope stays in flight through several stops

Ids: K23. Tier 2. Status: open

**Found by** the project's own journal.

**Symptom.** A message or spawn whose packet was lost arrives only after 1.2 s of running or 12 resumes. A drained node can advance its peers' clocks by less than 250 ms in a stop.

**Cause.** A sender counts ticks of an open gate before it probes.

**Fix.** None was attempted. A probe of every link at each resume would add a burst of packets to every stop. The second part was not reproduced.

**Test.** `TestLostEnvelopeIsProbedAfterAFewStops`, an expected failure.

**Cost.** None.
