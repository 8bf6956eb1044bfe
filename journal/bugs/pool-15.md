# pool-15: `artifact get` makes a replaced file readable by the writer's group

Ids: pool-15, pool-25. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of the pool's tools.

**Symptom.** Over a file of mode 0640 and another group, the new file has mode 0640 and the writer's group. Release d0559017 gave it 0644.

**Cause.** The fix of [operator-63](operator-63.md) compares only the modes.

**Fix.** None; it was not attempted.

**Test.** `TestDownloadGivesNoOtherGroupAccessToAReplacedFile` (internal/store/artifact) is expected to fail.

**Cost.** None.

**End.** Fixed: with another group, only the owner can read the new file, unless all could read the old one. The test is an ordinary assertion.
