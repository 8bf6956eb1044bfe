# operator-31: a node whose data directory is emptied fails every build

Ids: operator-31. Tier 2. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** After `rm -rf DATA/*` under a running agent, builds failed with ENOENT on that node, which was listed as unimpaired.

**Cause.** The probe created its own file again, while the subdirectories are created only at the start.

**Fix.** The probe checks those subdirectories. Without one, the node is impaired, and the reason asks for a restart. Creating them again was rejected, since the agent's indexes, open files and lock would still refer to the removed ones.

**Test.** `TestBuildsAvoidANodeWhoseSubdirectoryIsRemoved` (test/operations).

**Cost.** Six `stat` calls for each probe.
