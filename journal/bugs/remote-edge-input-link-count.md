# remote-edge-input-link-count: the inputs of a `--remote` program have two links

Ids: remote-edge-input-link-count. Tier 1. Status: fixed

**Found by** a tester of e7aa48992. 48a97fea has it too.

**Symptom** `find tree -type f -links +1 | wc -l` wrote 4 instead of 0, and `gzip --keep` refused its input.

**Cause** Inputs were hard links to the node's file cache. The fix of [bazel-input-link-count](bazel-input-link-count.md) covered only tests and actions.

**Fix** The files that such a program uses below the build and source directories are copies. As for an action, other files remain links. So do all inputs of known compilers, linkers and archivers.

**Test** `TestInputsOfAnEdgeHaveOneLink`, under three kinds of account.

**Cost** One copy of each such file that the program looks up; not measured. The layer keeps it for later commands, within a quarter of the cache's capacity.
