# operator-22: clients accepted a revoked controller
Ids: operator-22. Tier 1. Status: partly fixed (a client or new node that reaches no other controller cannot know)

**Found by** an independent model that tested the operator's tools.

**Symptom.** A removed and revoked controller that ran a pool of its own answered a third of the users' commands.

**Cause.** Clients never learned any revocation.

**Fix.** Before its first request, a client asks all its controllers for the revoked ones and waits for two answers. Nodes refuse such a controller by the pool's identity ([operator-11](operator-11.md)).
A node with an empty directory has no identity, so a starting node also gets the revocations with each controller's history, and waits for two answers.

**Test.** `TestClientsRefuseARevokedController` and `TestNewNodeRefusesARevokedController` (test/operations).

**Cost.** Each client process connects to all its controllers, and waits for one more round trip. It waits 1 s longer if only one controller answers while another is silent. A node joins 1 s later if only one of its controllers answers.

**Left.** A client or a node with an empty directory takes the first controller that it reaches if no second one answers within that second. `TestClientRefusesARevokedControllerWithoutTheOthers` shows it.
A revocation does not change the client's configuration or the controller's certificate. A client that has not reached the pool since then therefore sees exactly what it would see had the other controllers been removed instead, where it must accept the remaining one.
Only a fresh statement of the authority could tell the two apart, and the authority is offline. Not done: a client could store the revocations that it has once learned.
