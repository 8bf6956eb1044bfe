# cache-1: a hit compared the header of another checkout

Ids: cache-1. Tier 1. Status: fixed

**Found by** an independent model that tested the cache and access to files.

**Symptom** Two checkouts compiled with `-I` through a relative link into the first. After an edit there, the second got a hit with the old header.

**Cause** Each entry into a root was recorded as "this user's root", however the lookup had got there.

**Fix** A result moves only if each lookup entered a root by that root's own spelling, or from another root. It stays if any file that was read names a root, also outside the project or in object code, since that path is the same for all users.

**Test** `TestPathIntoAnotherCheckoutIsComparedThere` in `test/userfiles`.

**Cost** A node searches each input, including the compiler, once for each set of roots. See `K4.md` for the hit rates.
