# clients-32: a test ran on a node without LD_BIND_NOW

Ids: clients-32. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** A program with an unresolved lazy symbol passed. A remote edge also ignored `CDPATH`.

**Cause** Only edges had the check for the variables of toolchains, and that lacked `CDPATH`.

**Fix** Tests and edges share the check, which includes `CDPATH`.

**Test** `TestVariableOfTheDynamicLoaderChangesNoOutcome` in `test/suites`, and `TestChangeOfDirectoryFollowsCDPATH` in `test/ninjaparity`.

**Cost** Everything runs on the client while such a variable is exported, unless `--env` sends it.
