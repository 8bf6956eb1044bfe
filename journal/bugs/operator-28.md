# operator-28: `controllers add` accepts the name of a present controller with another address

Ids: operator-28. Tier 2. Status: open

**Found by** an independent model that tested the operator's tools.

**Symptom.** `controllers add` with the name of a present controller and another address reports success and lists that controller at the wrong address, instead of refusing. At d0559017 this cost the pool its quorum. In one later run of the same scenario, the command still succeeded, but both voters were healthy after 20 s and `ps` worked; why was not traced.

**Trigger.** the voters are c3 and c4, as in the documented replacement of a failed controller. c4 was added earlier, so c3's flags do not list it. The operator means to add c6, but types `controllers add c4 ADDRESS_OF_C6`.

**Cause** (from reading d0559017, not confirmed). `consensus/configuration.go`, `AddMember` changes the address of an existing member without checking that it answers there, and returns at once for a voter.

**Fix.** None for the missing refusal.

**Test.** `TestAddingAControllerUnderTheNameOfAReadyOneIsRefused`, an expected failure. It shows that the command is accepted, not the loss of the quorum.
