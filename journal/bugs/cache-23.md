# cache-23: a cache hit dropped the warning of a dependency pragma

Ids: cache-23. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** `#pragma GCC dependency` gave no warning after its file had become newer.

**Cause** The pragma compares modification times, which a hit does not.

**Fix** A compilation that has read such a pragma is not cached.

**Test** `TestCacheKeepsTheWarningOfADependencyPragma` in `test/ninjaparity`.

**Cost** A node searches each input of a compiler once more. Not measured.
