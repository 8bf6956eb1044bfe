# repeated-directive-cancels-marker: a repeated directive made the other nodes wait for a marker

Ids: repeated-directive-cancels-marker. Tier 3. Status: fixed

**Found by** the simulation, in 1 of about 30 seeds.

**Symptom.** Beside a departure, a stop took 200 ms and was then partial.

**Cause.** A shard of the waker's node changed its backups, so that node got another directive to stop. It had no waker, and so cancelled the marker for which the other nodes waited 150 ms.

**Fix.** The node still sends the marker of the first directive. In the same seed, a delivery round then waited 150 ms for an envelope of a shard that had left its node. That is open: such a round makes a stop partial if it begins late.

**Test.** `TestRepeatedDirectiveDoesNotCancelTheMarker`.

**Cost.** None.
