# files-28: a retargeted link is missed if its target has two links to one directory

Ids: files-28. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** `board2/arch` and `board2/soc` led to one directory. After `selected` was retargeted to `board2`, `selected/soc/config.h` hid a header, and the build had no work.

**Cause.** The fix of [files-20](files-20.md) followed each link once for a file, and so listed only `selected/arch/config.h`.

**Fix.** Paths through links are no longer enumerated. The version of a file covers a hash of the links that lead to it, and the name in a directive is matched backwards through all links (`ninjabuild/project_index.go`).

**Test.** The case `double` of `TestRetargetedLinkOnAComputedIncludePathHidesAHeader` in `test/ninjaparity`.

**Cost.** The removal of such a link also causes one compilation.
