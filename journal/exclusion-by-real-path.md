# Exclusion: one decision, by a file's real path

## Problem

Twelve reproductions sent excluded content to the pool, most after two ordinary commands. Each front end knew only the record and manifest of its own `-C`, the workspace of a build program knew none, and a generated file counted as clean unless something accused it.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Whose record applies | That of `-C`; one record for each user; those of all build directories that a build reaches | The last. A directory above a requested file, or one that a walk lists, is a build directory if it has `.allstop`, `build.ninja`, `CMakeCache.txt`, `meson-info` or `config.status`. Its record is read, never written, and its source directory is searched for rules. One record for each user would not know what plain Ninja has built. |
| What is generated | The outputs of the manifest; all that Git ignores; all files of a separate build directory | The last, besides the first. Git ignores users' own headers too, and is often absent. |
| What clears such a file | | An invocation that has observed its commands, a depfile, or the first or last configuration if its inputs are clean. The first lasts from the birth of `CMakeFiles` or `meson-private` to that of `cmake.check_cache` or `meson-info`, and CMake's own files count by their names. The last begins at the birth of `pkgRedirects`, or after the last logged run before it. |
| The workspace of a build program | A tracker with a record; a read-only one | Read-only, so that a scan creates no state among the sources. It walks nothing until it has found a rule or a build directory with other sources. |
| Links in excluded directories | Ignore them; walk them before each command; walk them once | Once, and after each new rule or alias, or new link or directory in them. A walk before each command took 9 s for 32 edges with 10,000 links ([files-42](bugs/files-42.md)). |
| Releasing a file that was deleted and written again | By its inode or birth; by a build that finds it absent | The second. `sed -i` and editors give the old content a new inode too. |

## Wrong guesses

- That CMake writes `build.ninja` last. It then rewrites `cmake.check_cache`, which was withheld and watched, so every later command had something to read.
- That another build directory's unobserved files should always be withheld. That kept an unrelated library's headers off the pool, so it needs a rule above or below that directory or its sources.
- That each build directory should be judged by its own log. FetchContent runs Ninja inside a configuration, and the undated runs of that tainted the whole project. One inside a separate build directory is now left to the outer one.
- That Autoconf's `config.log` dates a configuration. `config.status` appends to it during builds, so no file of such a directory is cleared by its time.

## Costs

libarchive 3.6.2 without tests, 268 edges, on three local nodes, once each. The counts were equal at e8326789 and after this change.

| Rules | Edges on the pool or from its cache | On the client because of a rule |
|---|---|---|
| `.env`, `*.pem`, `/doc/*.txt` | 266 | 0 |
| Those, after plain Ninja had built three objects and CMake had run again | 263 of 265 | 0 |
| `archive_cryptor.c` | 260 | 6 |

xz 5.4.1 could not serve as a second project, because its CMake files give two rules for `unxz`.

With 50,000 files in 10,000 directories of an excluded `node_modules`, on four cores of a host at load 190, in three alternating runs:

| | e8326789, in s | Now, in s |
|---|---|---|
| Eight local edges | 1.34, 1.43, 1.46 | 2.04, 1.84, 1.75 |
| `allstop workspace`, without a build directory | 0.03, 0.09, 0.07 | 0.81, 0.80, 0.79 |

That is the walk for links in the excluded tree. With a watch for each excluded file, which only a record needs, the listing took 1.2 to 1.3 s.

## Temporary excluded files

A file that one command creates, copies and removes [had no watch](bugs/copy-of-temporary-excluded-file.md). Only the last two options were built.

| Option | Verdict |
|---|---|
| Observe each local command of a project with rules | It is exact, but disables `sudo`, and covers neither Make nor tests. |
| `fanotify` on the file system | It needs `CAP_SYS_ADMIN`. |
| Watch directories, and count each new one as a read | It is exact. But with a rule such as `*.pem`, one `mkdir` would taint a whole run of Make or of the tests, and the user's edits meanwhile. |
| Count a new directory that has changed before its watch | Scheduling would decide whether an ordinary build is tainted. |
| Count a new directory that is gone before its watch | The first version. With `*.pem`, a tester got a tainted build from 20 empty temporary directories in 7 of 7 runs, and from one rename in 2 of 7. |
| **Watch directories, and a new one as soon as its event arrives** | Chosen. It misses a file whose whole life precedes the watch of a new directory. |

Without a pool, with the rules `*.pem` and `node_modules/` and the tree above, on four cores of a host at load 70, in three alternating runs. No run had a period.

| | Before, in s | After, in s |
|---|---|---|
| Eight local edges | 1.61, 1.51, 1.48 | 1.48, 1.67, 1.49 |
| One edge that creates and removes 20,000 files in a new directory | 2.07, 2.18, 2.57 | 2.09, 2.72, 2.43 |

Full builds on three local nodes with these watches, once each. The ordinary rules are `.env`, `*.pem` and `*.key`, and opened no period in any project.

| Project | Edges | On the pool with the ordinary rules | On the pool or from its cache with one more excluded source |
|---|---|---|---|
| json-c 0.16, with tests | 85 | 83 | 54 (`linkhash.c`) |
| libarchive 3.6.2, without tests | 268 | 266 | 260 (`archive_cryptor.c`) |
| Mbed TLS 2.28.3, without tests | 257 | 223 | 190 (`aria.c`) |

## What remains

A copy among the sources by plain `make`, `cp` or a failed command of plain Ninja equals a file that the user has written. So does a copy by a failed command of plain Ninja before a new configuration by Meson, GN or a CMake before 3.24, which do not date their start.
