# edge-drops-special-mode-bits: an edge on a node drops the setuid, setgid and sticky bits

Ids: edge-drops-special-mode-bits. Tier 1. Status: fixed, except for a directory that is moved out of `TMPDIR`

**Found by** a tester of 6d2c6a85.

**Symptom** `strip` of a program with the mode 4755, or `install -m 4755` in a `--remote` script, left 755.

**Cause** Facts and changes have only the nine permission bits, and only tests were checked for the others.

**Fix** An edge runs on the client if it uses or replaces a file with such a bit, or leaves a file or directory with one. The cache is checked likewise.

The bits of an existing directory cannot move an edge, because a project of a group has the setgid bit on all. A directory's fact therefore has them, and a `--remote` program sees them. It runs on the client if it leaves other bits than the installation would: those of the old directory, or the parent's setgid bit.
The cache compared no mode of a directory at all, so `stat` of one gave a stale result after any `chmod`. It now compares them for a `--remote` program. Known compilers, linkers and archivers, and Bazel's actions, whose inputs have no modes, still see no such bits.

**Open** On a node `TMPDIR` is another file system, so a directory that `mv` takes from there inherits the setgid bit of its new parent. On a client with one file system it does not. No fix was tried.

**Test** `TestDirectoryFromTheTemporaryDirectoryInheritsNoSetgidBit` is an expected failure. `TestEdgeThatMeetsSpecialModeBitsRunsOnTheClient`, and the tests of `test/userfiles/directory_modes_test.go`.

**Cost** One more walk of the files that an edge has written. An edge or action that only looks up such a program, as `command -v sudo` does, leaves the pool. So does one that clears a new directory's inherited setgid bit, as `cp -a` from outside the project does. A fact has one more field.
