# operator-30: controllers refuse each other if two crash during the first start after an upgrade

Ids: operator-30. Tier 2. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** If two controllers crash during the first start after an upgrade from a release without a pool identity, all three can refuse each other, and the pool has no quorum.

**Cause.** Two members restart before their disks record that the first marker is committed, while the third has applied it.
`checkPeerHistory` then refused in both directions, `isDiskReplaceable` needed two identified peers, and `findFencePeers` needs the refused one.

`isDiskReplaceable` also took the number of voters from the peer alone. One controller with the disk of a pool of one therefore made both others set their unidentified disks aside.

**Fix.** A member without an applied marker reports those in its log. A committed marker is in the logs of a quorum, and its random id identifies the pool as well there.
Such members accept each other, and count as identified peers for one that lacks the marker. The number of voters is at least that of the member's own flags.

**Test.** `TestGroupRecoversFromCrashesAroundItsFirstMarker` and `TestOneForeignMemberReplacesNoUnidentifiedDisk` (internal/control/consensus).

**Cost.** One field in the status of wire protocol 5.
