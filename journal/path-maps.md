# Prefix maps for a team's cache

## Problem

With `-g`, every object names its directory, so a second checkout had no hits: 0 of 56 in json-c's Debug build, and 0 of 73 in Pixman under Meson. The cache already shared results under a user's own maps.

## Decisions

- **The flag edits the graph after parsing,** so `.ninja_log` has the hash of the changed command. Adding the flags only on the pool was rejected: Ninja would take mapped objects for its own, and a fallback would give other bytes.
- **Paths become relative to the build directory.** A map of each root to `.` would share between more layouts, but the compilation directory and the file name no longer lead to the source together, and two roots can collide.
  The price is that checkouts must have the same layout.
- **Each replacement is right for every path with its prefix,** because compilers compare characters. `-ffile-prefix-map=/x/build=.` would turn `/x/build-deps/a.h` into `.-deps/a.h`.
- **The advice comes from the node,** which has searched the object for the roots anyway. It does not know whether another checkout exists.

The first test found two older faults. The debugger dropped leading `../`, so a breakpoint in `library/main.c` also stopped in `../main.c`; it now decides such names by the files of the checkout. And a local command had no source text for a relative name.

## Results

Hits among the compilations of a second checkout, under another name or parent, with GCC 12. One run each, with one user's credentials.

| Project | Configuration | With the flag | Without |
|---|---|---|---|
| json-c | CMake Debug / Release | 55 of 56 / 55 of 56 | 0 / 54 |
| libgit2 | CMake Debug / Release | 178 of 179 / 178 of 179 | |
| libarchive | CMake Debug | 686 of 687 | |
| Abseil | CMake Debug | 119 of 119 | |
| Jansson | CMake Debug | 31 of 31; Clang 14: 28 | |
| GLib | Meson | 431 of 431 | |
| Pixman | Meson | 73 of 73 | 0 |

Pixman had 33 hits until `-fopenmp` was listed as safe. Clang's misses use `assert`, whose `__PRETTY_FUNCTION__` can hold a path.

## What an independent model found

Ten layouts under GCC and Clang gave the bytes of a local mapped build, also after hits from another checkout, and so did a second user with a changed header. Alternating the flag and the tool left no stale object.
A checkout that is reached through a link is not mapped, because the flags have its real path.

A breakpoint by absolute path never hit in a file of Clang that has no parent in common with the directory of its compilation, as with `/src` and `/build`, with or without the flag. Go's `debug/dwarf` joins even an absolute name of DWARF 5 to its directory.
The unit's own name now corrects that (`TestAbsolutePathMatchesInAUnitOfClangFromAnotherDirectory`). A skeleton of split DWARF [takes it from its split unit](bugs/J24.md).

## Details beyond the manual

**Absolute paths.** If a compilation has absolute paths, as under CMake, the first build in another directory runs only its preprocessor, to see whether they reach the code.

**Results that stay with their directory.**

| The result stays with its directory if | To share it |
|---|---|
| An output names the directory, as with `-g`, `assert` or an RPATH | Use `--map-paths`, or your own `-ffile-prefix-map` for the source and the build directory. |
| The command has such a map, which also matches a file outside the project, or a source has an absolute path in `#line` or `#include` | |
| An output could hide the name: compressed or split debug information, link-time optimization, coverage, sanitizers, plugins, Clang's `__PRETTY_FUNCTION__`, or anything but object code | |
| The command has a flag that is not on [the list of safe ones](../internal/exec/actioncache/relocatable_commands.go), which has the usual flags for warnings, optimization, targets and linking | |
| It has a variable, a redirection, a wrapper script, or any program beside one compiler or linker, `ar`, `ranlib`, `rm` and `ln` | |
| It reaches the project through a link from outside or an absolute link, or reads a file that names the directory | |
| The command has a response file, or for GCC an `-isystem` that is relative or comes with a link in the project, or is a link with `-g` or an absolute path into the project | |
| The command has a program from `--remote` | |
| The directory's path has other characters than ASCII letters, digits and `_.+@-` | Rename it. |
| The build directory is inside the source directory for one user only, or the directories have other names there or below a mapped directory | Use the same layout. |
