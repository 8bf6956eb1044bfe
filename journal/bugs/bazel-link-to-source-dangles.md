# bazel-link-to-source-dangles: a link to an input's real path dangles

Ids: bazel-link-to-source-dangles. Tier 2. Status: fixed

**Found by** a tester, during the fixes to e8326789.

**Symptom** A genrule with `ln -s $(realpath $<) $@` failed the build.

**Cause** The link led into the action's input root, which is removed afterwards.

**Fix** Such a link is returned as a relative one, which leads to the same file in the client's tree. Its text differs from that of a local run.

**Test** `TestLinkIntoTheInputRootBecomesRelative`.

**Cost** None.
