# remote-edge-input-link-count: the inputs of a `--remote` program have two links

Ids: remote-edge-input-link-count. Tier 1. Status: fixed

**Found by** a tester of e7aa48992. 48a97fea has it too.

**Symptom** `find tree -type f -links +1 | wc -l` wrote 4 instead of 0, and `gzip --keep` refused its input.

**Cause** Inputs were hard links to the node's file cache. The fix of [bazel-input-link-count](bazel-input-link-count.md) covered only tests and actions.

**Fix** The files that such a program uses below the build and source directories are copies. As for an action, other files remain links. So do all inputs of known compilers, linkers and archivers.

**Test** `TestInputsOfAnEdgeHaveOneLink`, under three kinds of account.

**Cost** One copy of each such file that the program looks up. The layer keeps it for later commands, within a quarter of the cache's capacity.
Times in ms for `cat`, on three local nodes and four cores of a host with a load of 70 to 130, in three alternating runs:

| Inputs | Run | Links | Copies |
|---|---|---|---|
| 1,000 files of 8 kB | First, with the upload | 2,179, 940, 1,662 | 2,089, 1,651, 1,330 |
| | Median of the next 21 | 176, 172, 171 | 172, 191, 206 |
| 4 files of 50 MiB | First, with the upload | 1,265, 1,113, 1,276 | 1,383, 1,348, 1,290 |
| | Median of the next 21 | 30, 29, 28 | 37, 36, 41 |
