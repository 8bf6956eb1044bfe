# cache-8: `$PATH` in a command gave the node's marker, and another user's value

Ids: cache-8. Tier 1. Status: fixed

**Found by** an independent model that tested the cache and access to files.

**Symptom** `-DDEFAULT_PATH=\"$PATH\"` compiled `/allstop/search:...` into a program, and a second user got that object.

**Cause** Outputs of known tools were not searched for the marker, and an entry leaves `PATH` out.

**Fix** A node refuses the result of a command that expands `PATH`, and searches all outputs for the marker. The edge then runs on the client. The search alone would not do, because GCC stores a copied string in pieces.

**Test** `TestCompilationThatExpandsPathRunsOnTheClient` in `test/userfiles`.

**Cost** Such an edge runs twice. Each output is read once more.
