# files-18: after a killed build, a new file in a listed build directory is missed

Ids: files-18. Tier 1. Status: equal to Ninja

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** After a killed build, the user adds a file in the build directory. The `--remote` edge that has listed its directory stays up to date, as under Ninja.

**Cause.** The attempted fix of [clients-8](clients-8.md) attributed every change to a command while `.ninja_lock` existed, and a build without work left that file. d0559017 misses the new file too.

**Fix.** None. That attempt is reverted for [files-13](files-13.md) and [files-19](files-19.md), so the file is missed with or without a killed build.

**Test.** `TestFileAddedToTheBuildDirectoryBesideAStaleLockFile` in `test/ninjaparity` is expected to fail.

**End of files-18.** Equal to Ninja, by [the rules for rebuilds](../rebuild-rules.md): `TestChangeDuringAnUnobservedBuildFollowsNinjasRule`.

**End.** Equal to Ninja: see [rebuild-rules](../rebuild-rules.md), which names the present test.
