# cache-16: a replaced toolchain image kept its old digests

Ids: cache-16. Tier 1. Status: fixed

**Found by** an independent model that tested the cache and access to files.

**Symptom** After another SquashFS image was mounted at the same path, a clean build got the old image's header.

**Cause** Digests were kept between builds by device, inode, size and both times. An image stores all of those.

**Fix** A change time without a fraction of a second was not set by the kernel's clock (`Stamp.IsUnique`). The digest of such a file lasts for one build, on the client and for the files of a node.

**Test** `TestDigestOfAFileInAnImageDoesNotOutliveItsBuild` in `internal/client/userfiles`.

**Cost** Each build hashes the files that it uses on such a file system; not measured.

A write through a shared mapping is [clients-7](clients-7.md).
