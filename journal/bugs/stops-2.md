# stops-2: editing a logpoint dropped its last messages

Ids: stops-2. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of stops.

**Symptom.** A change of a logpoint lost its last 10 to 60 messages. The fix of core-8 had caused this.

**Cause.** A message goes out once it is saved, and its session was then looked up by a breakpoint that no longer existed.

**Fix.** A session keeps the ids of its removed logpoints.

**Test.** `TestRemovedLogpointKeepsItsLastMessages`.

**Cost.** One map entry for each logpoint that a session has had. A successor does not know the ids that were removed before its term.
