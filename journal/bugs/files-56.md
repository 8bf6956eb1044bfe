# files-56: an undeclared copy of an excluded file is sent if another tool wrote it
Ids: files-56. Tier 1. Status: fixed

**Found by** the model that wrote [the rules of exclusion](../exclusion.md), and reproduced with CMake projects by an independent one.

**Symptom.** `key.h.in` is excluded. `cmake` runs `configure_file(key.h.in key.h)`, or `ninja` runs a custom target that copies it. The next build sends `key.h` to a node. It stays on the client if Allstop runs that regeneration or target.

**Cause.** Only the outputs in the manifest and in Ninja's log count as unobserved. Any other file looks like one that the user wrote.

**Option, not built.** CMake declares `key.h.in` as an input of the manifest, so the client could withhold every unobserved file of the build directory if such an input is excluded. But a rule `/doc/` beside `add_subdirectory(doc)` would then withhold `config.h`, and keep all compilations on the client.

**Test.** The expected failures "configuration" and "ninja" of `TestUndeclaredCopyOfAnExcludedFileStaysOnTheClient` (test/exclusion).

**Closed.** Fixed: see [unobserved copies](../unobserved-copies.md). A copy that no log and no input of the manifest accounts for is impossible to tell from a file of the user.
In a separate build directory, such a copy is [now withheld](copy-by-failed-ninja-edge-is-sent.md).
