# files-20: a retargeted link on a wrapper's include path leaves a stale object

Ids: files-20. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** A wrapper added `-I../selected`. After `ln -sfn board2 selected`, a header there hid one in the depfile, but the build had no work, as under Ninja.

**Cause.** The second fix of [clients-9](clients-9.md) indexed each directory under its first path only, so the link added no name.

**Fix.** The index keeps the other paths of a directory, and a file has a name through each. Each is followed once for a file, so cycles of links end. [files-28](files-28.md) has replaced those names by a hash.

**Test.** `TestRetargetedLinkOnAComputedIncludePathHidesAHeader` in `test/ninjaparity`.

**Cost.** A run records those names too. Not measured. By the code, a link that is retargeted during the compilation itself can still be missed, as under Ninja.
