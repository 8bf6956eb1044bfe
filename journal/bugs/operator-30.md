# operator-30: controllers refuse each other if two crash during the first start after an upgrade

Ids: operator-30. Tier 2. Status: open

**Found by** an independent model that tested the operator's tools.

**Symptom.** If two controllers crash during the first start after an upgrade from a release without a pool identity, all three can refuse each other, and the pool has no quorum.

**Cause** (from reading, not confirmed). Two members restart before their disks record that the first marker is committed, while the third has applied it.
`checkPeerHistory` then refuses in both directions, `isDiskReplaceable` needs two identified peers, and `findFencePeers` needs the refused one.

**Fix.** None. Nobody has attempted one yet.

**Test.** It has no test.
