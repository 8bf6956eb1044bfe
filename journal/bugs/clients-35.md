# clients-35: Clang wrote a node's TMPDIR into an object

Ids: clients-35. Tier 3. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** The object of `clang -g -c data.S` differed from Ninja's.

**Cause** Its debug information names the temporary directory, and outputs were searched only for a node's `PATH`.

**Fix** An edge whose output has a path in a node's `TMPDIR` runs again on the client.

**Test** `TestObjectOfAnAssemblerSourceLacksTheTemporaryDirectoryOfANode` in `test/ninjaparity`.
