# One cache for a team

## Problem

At 0962a31 a hit needed the same user, directory, `PATH`, processor and `ld.so.cache`, so each of 80 engineers built cold. Sharing entries must let nobody poison or read another's work, and another directory may hit only if its outputs would be the same bytes.

## Having, not knowing

| Option | Outcome |
|---|---|
| Require that the build pins each input | A hit would upload the sources and the compiler first. Not built. |
| **A secret hash** | SHA-256 of the content and a suffix. It takes the same pass as the digest, and cannot be derived from it, because the suffix does not begin like the padding. |

Entries hold secrets. A client sends the hash of the secret and its user's name, so a proof in a dump is of no use to anyone else. The same proof lets users share the files that a node keeps.
A node hashes what it shows to a command and records that, so a client that lies adds only true entries. Each hint that changes the meaning of an entry is in its key.

An entry lists its lookups in the order of their first use, and a replay stops at the first difference. Each path that it asks for, or names as the reason, is then one that the user's own run would look up. Batching the unknown paths of an entry would save round trips, and reveal another's.

## What the key leaves out

- **`PATH`.** Dropping the failed lookups in its directories is unsound: with `PATH` set to the include path, a missed header would vanish from the entry. A virtual directory of links changes what Clang takes for its installation.
  So `PATH` begins with an absent marker, after which a search is recognizable, and is recorded as one step. A command that writes the marker runs on the client.
- **`ld.so.cache`.** The entry has the cache's answers for the libraries that were looked up. A cache that is not sorted, or that a program reads as data, counts with its whole content.
- **The processor.** `-march=native` runs on the client.
- **The clock.** Searching sources for `__TIME__` misses token pasting. GCC looks up the time zone only if it expands such a macro, with any `TZ`, so that lookup prevents caching. With a `TZ` such as `UTC0`, musl opens no file, so sources are also searched if `TZ` is set.
  `run_in_tree` lost the search of its outputs for dates and keys, and so now caches only on request.

## Another directory

The first rule was that the outputs must not contain the directory, and that the preprocessor must confirm it if a source mentions `__FILE__`. An independent check then got wrong bytes in five ways:

| Input | Why | Now |
|---|---|---|
| `ld -b binary /abs/file` | The path becomes a symbol with underscores. | Only links with relative paths move. |
| `gcc -g ... && strip` | The build id hashes the stripped directory. | No link with `-g` moves. |
| `-DX=__FILE__`, or a pasted `__FILE__`, in `sizeof` | No source mentions it. | Every compilation with an absolute path is confirmed. |
| `sizeof(__PRETTY_FUNCTION__)` of a lambda in Clang | The name has the lambda's path. | It counts as an expansion. |
| Equal headers with `#pragma once` | GCC compares their times, and Clang their inodes. | The edge runs on the client. |

The lesson: absence from the output proves nothing, so each way in which a tool learns of the directory needs its own argument. The general test is a second run in another directory.
At the first user it doubles the cost of a cold build, at the second it is a miss, and it is still only two samples. It was not built. The preprocessor runs at the second user, once for the team, so a user with one directory pays nothing.

On libgit2 the confirmation at first refused 17 of the 67 objects that were equal. All expanded `__FILE__` in one `static inline` function that they never call, so the confirmation now leaves out such functions. For C++ templates and methods it does not.
fmt's tests missed because `/usr/src/googletest` counted as a directory of the project.

| A second user, in another directory | Compilations with equal objects | Hits among those | Wrong hits |
|---|---|---|---|
| GLib, Meson, release | 431 of 431 | 431 | 0 |
| libgit2, CMake, release | 67; the others contain `__FILE__` | 67 | 0 |
| fmt and its test libraries, CMake | 7 of 7 | 7 | 0 |

GLib took 2.8 s instead of 29, at a load average of 70. Its 35 links ran again.

A second check found `-fsanitize-undefined-strip-path-components`, which keeps only a part of the directory. Flags that shorten or match paths now keep an entry in its directory, and so do plugins and
`-Xclang`. So does a relative `-isystem` for GCC, which makes such a path absolute if that is shorter. That list of unsafe flags, and the omission of unused functions, gave wrong hits, and were [replaced](bugs/K4.md).

### Prefix maps

One `-ffile-prefix-map` for the parent of the source and build directories gave 0 hits of 622 on libgit2, because only the two roots were replaced in a key.

| Option | Outcome |
|---|---|
| Make the parent a root | Not built. Nodes could then read all of it, and it is often a home directory. |
| Leave the flag out of the key, as `ccache` can | Not built. It gives wrong bytes when the maps differ. |
| **Replace the old prefix with what it leaves of each root** | Chosen. All 622 hit, with and without `-g`. |

A compiler compares characters, not components, so the rule covers each old prefix with which some root begins. Working that out showed three ways to a wrong hit in the earlier rule, by reading and not by a run:
a map of `src` also matches `src-build` for one user, a map of `/` hides a root from the search of the output, and a checked-in `#line "/home/bob/src/parser.y"` is mapped only for Bob. `test/userfiles` now compares each with a local run.

A path outside the roots is the same for both users, but only one user's prefix may match it. Such a file therefore ties a result to its directory, and is a difference in a replay.
Paths in `#line`, `.file` and `#include` need not be looked up as they are written, so an absolute one ties it too.
A review and an audit then found wrong hits for other spellings: after a byte order mark or a comment, as `%:line`, and with the slashes written as `\057`. The scan now accepts only a directive that is plainly relative, under any prefix map.
Counting every `# /*` would have tied all users of Boost.Preprocessor, so the text after a comment is tried as the rest of a directive. One of 8,294 system headers is a false positive.

The price is a miss for two users whose directories have different names below the mapped one, even for an object without any path. A third kind of key would fix that, and was not built.

## The cost of a hit

500 C files with seven system headers, on 8 cores of an idle machine with four nodes; six builds of each commit:

| | Time | Daemons, ms a hit | Client, ms a hit |
|---|---|---|---|
| `ninja` with a warm `ccache` | 0.36 to 0.46 s | | 4.5 to 5.6 |
| d6ec19f | 0.31 to 0.37 s | 2.2 to 2.7 | 1.3 to 1.6 |
| 34d2eaf | 0.33 to 0.37 s | 2.3 to 2.6 | 1.6 to 1.7 |

**The target of half of `ccache` is missed.** The build is bound by CPU time, and the profile is flat: the lookup, replay and report are 30% of a node's time and 20% of the client's. The rest is the edge's thread, its event log, the download and the installation.
Halving that needs lookups in batches without threads, which would lose the breakpoint on a cached edge. A replay without allocations took the nodes from 1.4 to 1.1 s for libgit2's 181 hits on a loaded host, and shows nothing above.

A later measurement bounds what such a redesign could gain. It used the same files and 8 cores of an idle 32-core machine, with 12 builds for each row at 1f09bdf:

| | Time | CPU time of the client |
|---|---|---|
| `ninja` with a warm `ccache` | 0.36 to 0.43 s | 2.4 to 2.7 s |
| The pool on the same 8 cores | 0.27 to 0.35 s | 0.7 to 0.9 s |
| The pool on 8 other cores | 0.23 to 0.29 s | 0.8 to 1.0 s |
| Only 9 edges | 0.09 to 0.10 s | 0.1 s |

The budget is 0.19 s, and a build of almost nothing takes half of it. Even with daemons that take none of the client's cores, the target is missed, and most of the client's work on a hit stays without a thread: hints, verification, the file and three logs.
So lookups without threads were not built. The target also needs a start and an end in about a third of their time.

Calls to the cache go through the routers. Each command asks a node that it may never ask again, and on the real machines the first packet of a pair can take seconds. That was not measured there.

## Details beyond the manual

**What a hit compares.** File times count only for Clang's precompiled headers and modules, and for a file of the node that a command examined without reading it.

For a Ninja edge, `PATH` only has to lead to the same programs, and `/etc/ld.so.cache` to the same libraries.
A compilation also ignores the umask and the permissions of its inputs.
