# operator-28: `controllers add` accepts the name of a present controller with another address

Ids: operator-28. Tier 2. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** `controllers add` with the name of a present controller and another address reports success and lists that controller at the wrong address, instead of refusing. At d0559017 this cost the pool its quorum. In one later run of the same scenario, the command still succeeded, but both voters were healthy after 20 s and `ps` worked; why was not traced.

**Trigger.** the voters are c3 and c4, as in the documented replacement of a failed controller. c4 was added earlier, so c3's flags do not list it. The operator means to add c6, but types `controllers add c4 ADDRESS_OF_C6`.

**Cause.** `AddMember` changes the address of an existing member without checking that it answers there, and returns at once for a voter.

**Fix.** `controllers add` changes the address of a member only if a controller with that name in its certificate answers at the new one.

**Test.** `TestAddingAControllerUnderTheNameOfAReadyOneIsRefused` (test/operations).

**Cost.** A controller must run at its new address before `controllers add` can record that address.
