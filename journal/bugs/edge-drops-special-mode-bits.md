# edge-drops-special-mode-bits: an edge on a node drops the setuid, setgid and sticky bits

Ids: edge-drops-special-mode-bits. Tier 1. Status: fixed, except that an edge neither sees nor clears these bits of an existing directory

**Found by** a tester of 6d2c6a85.

**Symptom** `strip` of a program with the mode 4755, or `install -m 4755` in a `--remote` script, left 755.

**Cause** Facts and changes have only the nine permission bits, and only tests were checked for the others.

**Fix** An edge runs on the client if it uses or replaces a file with such a bit, or leaves a file or directory with one. The cache is checked likewise. The bits of an existing directory move no edge, because a project of a group has the setgid bit on all; the client keeps them when it installs changes.

**Test** `TestEdgeThatMeetsSpecialModeBitsRunsOnTheClient`. `TestEdgeSeesTheStickyBitOfADirectory` and `TestEdgeClearsTheStickyBitOfADirectory` are expected failures.

**Cost** One more walk of the files that an edge has written. An edge or action that only looks up such a program, as `command -v sudo` does, leaves the pool.
