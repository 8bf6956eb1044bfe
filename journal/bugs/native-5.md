# native-5: two sources that are staged under one name share their breakpoints

Ids: native-5. Tier 1. Status: fixed

**Found by** the author of native breakpoints, and reproduced by an independent model.

**Symptom** A Starlark build compiles `a/main.c` and `b/main.c`, each as the input `main.c`. `break b/main.c:4` also stops in the program from `a/main.c`, and a logpoint or hit count includes its passes. The stop shows the right source text.

**Cause** The debug information has only `main.c`. `Checkout.SetNativeFile` makes each suffix of the user's path an alias, unless the checkout has another file there.

**Way to a fix** The breakpoint carries the digest of its file, and the node compares that with the input which it finds for the source text of a frame. That lineage ends at a synced artifact, and GCC writes no checksum into the line table.

**Test** `TestBreakpointAppliesToOneOfTwoSourcesThatAreStagedUnderOneName` in `test/native`.

**End** Fixed: the content decides. See [staged-sources](../staged-sources.md).
