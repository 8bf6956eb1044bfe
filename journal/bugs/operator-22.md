# operator-22: clients accepted a revoked controller
Ids: operator-22. Tier 1. Status: partly fixed (at a first contact, a revoked controller is believed)

**Found by** an independent model that tested the operator's tools.

**Symptom.** A removed and revoked controller that ran a pool of its own answered a third of the users' commands.

**Cause.** Clients never learned any revocation.

**Fix.** A client sends no request until two controllers with different certificates have listed the revoked ones, or all its addresses have answered. One with an empty disk is not among the two (`TestEmptyControllerConfirmsNoRevokedController`). It also asks the members that an answer names, because its own addresses may be out of date.
Nodes refuse such a controller by the pool's identity ([operator-11](operator-11.md)). A node without one needs two controllers that are not revoked and have compatible histories.

**Test.** `TestClientsRefuseARevokedController`, `TestNewNodeRefusesARevokedController`, `TestClientRefusesARevokedControllerWithoutTheOthers` and `TestReplacementsConfirmTheLastOriginalController` (test/operations).

**Cost.** Each client process connects to all its controllers, and waits for one more round trip. A new node must reach two controllers.
A pool of one controller is refused by a client or new node that also lists addresses which do not answer, as after a reduction from three. The error says to remove them.

**Left.** With only the revoked controller's address, a client has exactly the configuration and the answers of a client of a pool of one. `TestClientRefusesARevokedControllerAtItsOnlyAddress` shows it.
Two revoked controllers also confirm each other, and so does a second controller whose state is from before the revocation.

**Why no complete fix exists.** In one history `c1` is a valid pool of one. In the other it was revoked by controllers that it does not name, and has the same empty disk, certificate and flags.
A revocation changes neither the client's file nor anything that `c1` holds, so the client's inputs are the same, and it must accept the first.
Only a third party could tell them apart, such as an online authority or short-lived certificates. The authority is an offline directory, and an expiry would only bound the time.

**Independent check.** Another model read this argument. It holds only at a client's first contact: a client could store the pool id, and refuse another one later. That has not been tried.
The argument also does not cover two revoked controllers, or a second controller whose state is from before the revocation.

**Wrong guess.** The first fix gave up on the second answer after 1 s, because the others might have been replaced. Their replacements can answer instead, and a quorum of several controllers always has two.

**End.** Impossible: a pool of one that is created anew with the same credentials looks the same. See [the declared history](../declared-pool-history.md).

**Checked by an independent model.** The argument holds only for a first contact. Later ones are fixed: see [the limits of pools and stops](../undecidable-cases.md).

**No expected failure.** The client gets the same answers as from a real pool of one, which it must accept, so no such test could ever pass.
