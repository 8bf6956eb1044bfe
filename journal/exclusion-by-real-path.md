# Exclusion: one decision, by a file's real path

## Problem

Twelve reproductions sent excluded content to the pool, most after two ordinary commands. Each front end knew only the record and manifest of its own `-C`, the workspace of a build program knew none, and a generated file counted as clean unless something accused it.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Whose record applies | That of `-C`; one record for each user; those of all build directories that a build reaches | The last. A directory above a requested file, or one that a walk lists, is a build directory if it has `.allstop`, `build.ninja`, `CMakeCache.txt`, `meson-info` or `config.status`. Its record is read, never written, and its source directory is searched for rules. One record for each user would not know what plain Ninja has built. |
| What is generated | The outputs of the manifest; all that Git ignores; all files of a separate build directory | The last, besides the first. Git ignores users' own headers too, and is often absent. |
| What clears such a file | | An invocation that has observed its commands, a depfile, or the first or last configuration if its inputs are clean. The first ends at the birth of `cmake.check_cache` or `meson-info`. The last begins at the birth of `pkgRedirects`, or after the last logged run before it. |
| The workspace of a build program | A tracker with a record; a read-only one | Read-only, so that a scan creates no state among the sources. It walks nothing until it has found a rule or a build directory with other sources. |
| Links in excluded directories | Ignore them; walk them before each command; walk them once | Once, and after each new rule or alias. A walk before each command took 9 s for 32 edges with 10,000 links ([files-42](bugs/files-42.md)). |
| Releasing a file that was deleted and written again | By its inode or birth; by a build that finds it absent | The second. `sed -i` and editors give the old content a new inode too. |

## Wrong guesses

- That CMake writes `build.ninja` last. It then rewrites `cmake.check_cache`, which was withheld and watched, so every later command had something to read.
- That another build directory's unobserved files should always be withheld. That kept an unrelated library's headers off the pool, so it needs a rule above or below that directory or its sources.
- That Autoconf's `config.log` dates a configuration. `config.status` appends to it during builds, so no file of such a directory is cleared by its time.

## What remains

A copy among the sources by plain `make`, `cp` or a failed command of plain Ninja equals a file that the user has written. So does a copy by a failed command of plain Ninja before a new configuration by Meson, GN or a CMake before 3.24, which do not date their start.
