# uncommitted-hit-repeats: a hit repeats if its backups are silent and its node dies

Ids: uncommitted-hit-repeats. Tier 1. Status: partly fixed (open during the transfer of a backlog, and if two backups have failed, or the only one)

**Found by** the author of that wait, and a reviewer of the guarantees.

**Symptom.** A node that reached the controllers but no other node showed a hit and then died. The recovered thread stopped at the same pass again.

**Cause.** [A report waited for the commit of its hits](../committed-hits.md) for at most 170 ms, so that silent backups do not make a stop partial. But the fault can be the node's own.

**Fix.** The report waits for as long as a write quorum of the backups is in contact with the controllers, and has acknowledged nothing for 170 ms. The deadline remains for a log that needs all its backups, so the silence of one other node never delays a stop.

**A regression.** The first version also waited while the backups were receiving data. A tester sent 12 MB 30 ms before a hit: at 1 Gbit/s, 8 of 8 storms were partial, and a lone hit took up to 604 ms instead of 190. The deadline applies there again.

**Left.** A node that dies during such a transfer therefore still repeats its hit, since a stop cannot wait for the transfer within its 300 ms. With fewer backups the hit is shown uncommitted, since a replacement may never come. A repetition then takes the failure of the node and of two of its three backups, or of both nodes of a pool of two.
Waiting there too would hide every hit until a node is added.

**Test.** `TestHitOnANodeThatCannotReachItsBackupsIsShownOnce` (test/network) and `TestReportWaitsForTheCommitOfHitsUntilTheirBackupsHaveFailed`.
`TestPartOfALargeEntryCountsAsProgress` covers the measure of progress. `TestHitBesideFailedBackupsIsShownOnce` may fail. It has passed so far, because suspended backups still get the records from their routers.

**Cost.** In those tests a stop at a hit on an isolated node takes 1.4 s instead of 0.17 s, until the log has found a route through a router. One just after the failure of two backups takes up to 2 s.
If other nodes have hits, the stop is partial after 230 ms instead. So is one on a saturated pool whose backups acknowledge nothing for that long, which was not measured.
