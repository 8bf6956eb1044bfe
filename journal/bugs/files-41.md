# files-41: the target of an excluded link was sent if it contained the build directory
Ids: files-41. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** An SDK excluded its link to `~/scratch`. With the build directory `~/scratch/build`, a node received `~/scratch/keys/key.h`.

**Cause.** The fix of [files-37](files-37.md) dropped the exclusion of a link to any ancestor of a root.

**Fix.** That exemption is removed.

**Test.** `TestExcludedLinkAboveTheBuildDirectoryExcludesItsTarget` (internal/client/userfiles).

**Cost.** files-37 is open again.
