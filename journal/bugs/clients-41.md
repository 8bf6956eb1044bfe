# clients-41: a state directory of another user failed every build on the pool

Ids: clients-41. Tier 2. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** After root had created `.allstop` with `allstop ninja install`, the owner's builds exited with 2 and `mkdir .allstop/staging: permission denied`.

**Cause** `Session.StartBuild` took every error of the staging directory for a fault of the request.

**Fix** A denied permission makes the build or suite run on the client, with a warning that names the directory.

**Test** `TestBuildWithAnUnwritableStateDirectory` in `test/ninjaparity`.

**Cost** Such a directory does not use the pool until `.allstop` is removed or given to its user.
