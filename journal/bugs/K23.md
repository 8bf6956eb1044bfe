# K23: a lost envelope stays in flight through several stops

Ids: K23. Tier 2. Status: fixed

**Found by** the project's own journal.

**Symptom.** A message or spawn whose packet was lost arrives only after 1.2 s of running or 12 resumes. A drained node can advance its peers' clocks by less than 250 ms in a stop.

**Cause.** A sender counts ticks of an open gate before it probes, and a stepped build has one for each stop. A closed gate also dropped a probe and its answer,
so a build that runs for less than a round trip between stops never repeated the envelope.

**Fix.** The first tick after a stop counts for a third of the timeout. A closed shard keeps a probe and answers it at the resume, and acts on an answer at once.
A probe of every link at each resume would have added a burst of packets to every stop. From reading, a node follows its peers' clocks only while its gate is open, so the second part needs a resume first.

A node now also discards the batches of a shard's previous owner. Ignoring only their clock would let messages arrive before they were sent. Nothing is lost, because only committed envelopes are sent, and the present owner retransmits them.
A sender that the shard table does not know yet is accepted, since it may be a later owner.

**Test.** `TestLostEnvelopeIsProbedAfterAFewStops` and `TestBatchOfAPreviousOwnerDoesNotAdvanceTheClock`.

**Cost.** The last envelopes of a drained shard arrive only once its new owner has opened it. A build that stops ten times a second probes an unacknowledged link every 300 ms, not every 1.2 s. In three alternating runs of `bench pool` on 50 nodes with 10% of a core each,
8, 0 and 5 of about 150 stops were partial, against 0, 4 and 5 before. The host was shared.
