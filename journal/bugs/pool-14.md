# pool-14: controllers of two unreleased commits applied `nodes remove` differently

Ids: pool-14. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of the pool's tools.

**Symptom.** In a rolling upgrade from b6c9d710, the old controller kept listing a node that the new ones had removed. It was seen once.

**Cause.** The fix of [operator-66](operator-66.md) added a field to a replicated command within wire protocol 6.

**Fix.** That of [stops-17](stops-17.md): protocol 7 refuses such a mixed pool.

**Test.** That of stops-17.

**Cost.** That of stops-17.
