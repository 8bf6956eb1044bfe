# operator-3: controllers did not learn where their peers are
Ids: operator-3, operator-13. Tier 2. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** A controller with a new address never became ready. One with an empty disk never recovered once the peers in its flags had been replaced.

**Cause.** A member hears from a peer only on streams that it dials, and it dialled only stored and configured addresses.

**Fix.** The first request of a stream has the sender's name and advertised address, and the receiver also dials that. TLS verifies the name.

**Test.** `TestControllerChangesItsAddress`, `TestEmptyControllerFindsReplacementsOfItsPeers` (test/operations).

**Cost.** One message for each stream.
