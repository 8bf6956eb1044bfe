# operator-22: clients accepted a revoked controller
Ids: operator-22. Tier 1. Status: partly fixed (a client that reaches no other controller cannot know)

**Found by** an independent model that tested the operator's tools.

**Symptom.** A removed and revoked controller that ran a pool of its own answered a third of the users' commands.

**Cause.** Clients never learned any revocation.

**Fix.** Before its first request, a client asks all its controllers for the revoked ones and waits for two answers. Nodes refuse such a controller by the pool's identity ([operator-11](operator-11.md)).

**Test.** `TestClientsRefuseARevokedController` (test/operations).

**Cost.** Each client process connects to all its controllers, and waits for one more round trip. It waits 1 s longer if only one controller answers while another is silent.

**Left.** A client for which no second controller answers within that second, and a node with an empty directory, take the first controller that they reach. `TestClientRefusesARevokedControllerWithoutTheOthers` shows it.
