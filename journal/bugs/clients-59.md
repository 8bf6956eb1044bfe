# clients-59: a test that reads the host name failed only on a node

Ids: clients-59. Tier 2. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** A test that compares `hostname` with the result of CMake's `site_name()` passed under `ctest`, and failed on a node.

**Cause** The UTS namespace of every command had the name `localhost`.

**Fix** `pb.TestOptions` carries the host name of the client, and the supervisor sets it in the namespace of the test. Other commands keep `localhost`, because their results are cached.

**Test** `TestHostNameOnANodeChangesNoOutcome` in `test/suites`.

**Cost** Nodes learn the host name of the client.
