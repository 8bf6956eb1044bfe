# waiting-addition-reverts-removal: a waiting `controllers add` reverts a later `controllers remove`

Tier 1. Status: fixed

**Found by** a tester of 69b156c4.

**Symptom.** While `controllers add c4` waited for c4, `controllers remove c4` succeeded. c4 was a learner again at once, and became a voter when it started.

**Cause.** The request's stamp was checked once, before a loop that added the learner whenever it was missing.

**Fix.** The loop checks the stamp before each addition, removal or change of an address, in a state that is at least as new as the configuration that it changes. The earlier command then fails with that reason.
A controller that stores its own new address no longer adds itself after its removal.

**Test.** `TestRemovalEndsTheWaitingAdditionOfAController` (test/operations).

**Cost.** One more read of the commit index if the members change during a request.

**Limit.** A removal that finds no such controller, because the proposal of the learner is still on its way, does not cancel that proposal. `controllers` then lists the learner.
