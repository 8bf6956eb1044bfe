# files-39: an excluded tree with rules was searched before every command
Ids: files-39. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** With an excluded link to 90,000 links, 32 trivial edges took about 60 s instead of 2 s.

**Cause.** The fix of [files-32](files-32.md) repeated the search of each excluded tree that had an `.allstopignore`.

**Fix.** Such a tree is searched once, also if a command names it. The exclusions that the search finds last until the end of the build. Only a tree whose top directory commands can enter, as when it contains the build directory, is searched again. The same build took 3 s in one run on 3 shared cores.

**Test.** `TestExcludedTreeIsSearchedOnce` and `TestExcludedTreeWithTheBuildDirectoryIsSearchedAgain` (internal/client/userfiles).

**Cost.** A link that is created in such a tree during the build is missed, which is part of files-32.
