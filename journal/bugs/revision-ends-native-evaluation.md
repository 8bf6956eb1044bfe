# revision-ends-native-evaluation: a native evaluation says that the stop has ended

Ids: revision-ends-native-evaluation. Tier 3. Status: fixed

**Found by** a tester of 6d2c6a85.

**Symptom.** While other nodes failed during a stop, about 1 in 15 evaluations in a native frame failed with "the stop has ended".

**Cause.** Each revision of a stop closed the GDB of the previous one, also in the middle of a query.

**Fix.** A revision of the same epoch takes over that GDB.

**Test.** `TestRevisionOfAStopKeepsItsGDB` (test/native).

**Cost.** None. A revision no longer writes another core file.
