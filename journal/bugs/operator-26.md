# operator-26: a cache entry of 0962a31 gave an output that a run no longer gives

Ids: operator-26. Tier 1. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom** After an upgrade, a hit returned an absolute link that a run now makes relative.

**Cause** The meaning of a stored result had changed without a new version of the cache.

**Fix** Version 4 is in every key and names the directory, for `run_command` and Ninja edges alike. A node removes the entries of other versions.

**Test** `TestEntriesOfVersion3NeverHit` in `internal/exec/actioncache`.

**Cost** The cache starts empty.
