# review-7: messages and segments outgrew their transport
Ids: review-7, programs-9, storage-15, storage-8, storage-14, review-11, operator-16. Tier 2. Status: fixed

**Found by** independent models that reviewed the code and tested programs, storage and the operator's tools.

| Ids | Symptom | Cause | Fix |
|---|---|---|---|
| programs-9, storage-15 | After a failover a node closed its link for ever | A shard's whole state is one frame, of at most 80 MiB | Node sessions carry frames of up to 1 GiB, whose parts count as heartbeats. A larger state fails its build with an error. |
| review-7, review-11, operator-16 | `pause`, `resume` and `ps` failed | A response had at most 80 MiB | Snapshots and the list of builds are streamed in pages of 2 MiB. Other responses have only gRPC's limit of 2 GiB. |
| storage-8 | A thread with a large mailbox never arrived | Its image was one envelope | Messages beyond 48 MiB follow the thread as envelopes of their own. |
| storage-14 | A join failed on another node | A spill took a whole tail, and a reader takes at most 64 MiB | A segment has 16 MiB and at most one more entry. |

**Test.** `TestLargeThreadTableSurvivesAFailoverAndAStop` (test/operations), `TestMovedThreadSendsALargeMailboxInSeveralEnvelopes`, `TestLongTailIsSpilledToSeveralSegments` (shard), `TestLargeSnapshotIsSentInBoundedPages` (base/pages).

**Cost.** A large frame delays the stops of other builds on its node while it is sent. Four methods of wire protocol 5 became streams, and the size of each snapshot is computed once more.

**First attempt.** Raising the limit of a response to 2 GiB left out about 260,000 threads with the longest names, or as many retained builds with the longest errors.
