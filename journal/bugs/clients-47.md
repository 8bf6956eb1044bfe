# clients-47: a copied checkout watched the files of the original

Ids: clients-47. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom.** After `cp -a` of a checkout that was built on the pool, an edit of an undeclared linker script in the copy left a stale program.

**Cause.** The state had absolute paths, and not the build directory to which they belonged.

**Fix.** An observed run records its build directory. In another one, it also watches the corresponding paths (`ninjabuild/copied_directory.go`).

**Test.** `TestCopiedCheckoutWatchesItsOwnFiles` in `test/ninjaparity`.

**Cost.** Until its next run on the pool, an edge also runs after an edit in the original. It runs once if a used file is too large to be hashed. A file that is removed from the copy before its first build is not noticed, as under Ninja.
