# recheck-21: copies of failed tests' files filled TMPDIR and failed a good test

Ids: recheck-21. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of test suites. It is a regression of 3b9fa594.

**Symptom** Three failing tests left the same sparse file of 24 MiB. The copies took 48 MiB of a `TMPDIR` of 64 MiB, and a good test failed with ENOSPC.

**Cause** Each failed run got a dense copy, and the limit of 256 MiB applied to each run.

**Fix** The copies are sparse, and the limit is a total of the file sizes for one `allstop test`. The client does not check the free space, and removes no earlier copy.

**Test** `TestCopyOfASparseTemporaryFileIsSparse`, `TestCopiesOfTemporaryFilesShareOneSizeLimit`, and the expected failure `TestCopiesOfOneTemporaryFileDoNotFillTheDisk`, in `test/suites`.

**Cost** A file beyond the total is left out, with a notice.

**End** Fixed: see [tests on nodes](../tests-on-nodes.md).
