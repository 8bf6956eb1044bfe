# K38: partial stops under message traffic on starved nodes

Ids: K38. Tier 2. Status: open

**Found by** an independent review of d0559017.

**Symptom.** Under message traffic on 100 nodes with 15% of a core each, 32 to 47% of stops are partial at d0559017, against 21 to 35% at 0962a31 (three alternating runs). Threads are shown as `lost` although no node died. The cause is not traced. `bench pool --node-cpu-percent` makes such a pool.

**Fix.** None. Nobody has attempted one yet.

**Test.** It has no test.
