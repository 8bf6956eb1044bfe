# listings-1: after an interrupted build, a cache hit lacks its outputs

Ids: listings-1. Tier 1. Status: fixed

**Found by** `TestManyRandomGraphs`, once, with seed 12 on a loaded host.

**Symptom.** A build on the pool got SIGINT. The next build had a cache hit for an object, and succeeded without that file.

**Cause.** The end of a build closes its commands and removes their directories, and does not wait for their jobs. A job whose command had just succeeded scanned a partly removed upper layer, and cached that result for all users. A loop that raced `Close` with the scan got an empty result without an error in 17 of 60 runs, and in none of 60 with the fix. The whole sequence was not reproduced on a pool.

**Fix.** A closed `fileview.Session` refuses `ScanChanges`, and its result is not cacheable, which also covers the outputs in a private working directory.

**Test.** `TestClosedSessionHasNoResultToCache` in `internal/exec/fileview`.

**Cost.** None. The entries of earlier releases have another format version, and do not hit.
