# ninja-waits-with-one-live-node: a Ninja build waited for ever with one node

Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** With exactly one surviving node the build never ended, although it finished on the client with none.

**Cause.** The client left the pool only without any node, but threads need two.

**Fix.** It counts fewer than two nodes in service as too few, also at the start.

**Test.** `TestNinjaFinishesAloneIfOneNodeSurvives` (test/outages).

**Cost.** None measured.
