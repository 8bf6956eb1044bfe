# clients-36: a failing CTest test under setsid passed

Ids: clients-36. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** `setsid PROGRAM` as a test's command passed at once, and `setsid(2)` failed with `EPERM`.

**Cause** A test led its process group: on a node, on the client and without a pool. Under `ctest` it does not, and `setsid(1)` forks only in a leader.

**Fix** Another process creates the group, and a CTest test joins it. Signals go to that group and to one that the test has created. Joining the group of the supervisor or the client instead would expose them to the test's `kill 0`. Meson's tests stay leaders, as under `meson test`.

**Test** `TestCTestTestIsNotAProcessGroupLeader` in `test/suites`.

**Cost** One more fork and exec for each CTest test. `TestOptions` has a new field.
