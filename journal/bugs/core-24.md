# core-24: `allstop kill` does not name a command on a node that was declared dead
Ids: core-24. Tier 3. Status: open

**Found by** an independent model that tested the core.

**Symptom** `allstop kill` exits with 0 and no warning although a command of the build still runs on an unresponsive node that has already been declared dead.

**Cause** From reading, not confirmed: `publishShards` deletes a former owner from `c.members` before it has confirmed anything, and `describeSurvivors` reads only `c.members`.

**Fix** None.

**Test** `TestKillNamesCommandOnNodeThatWasDeclaredDead` (test/recovery), an expected failure. A first version looked up the pid that the command printed, which is not its pid on the host.
