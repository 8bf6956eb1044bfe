# Which files a build gets

## Problem

At 575ed13 the client walked the workspace and matched `.gitignore` patterns with the `doublestar` library. An outside trial found
that four of six real repositories lost tracked files, that `secret[[:digit:]].txt` was uploaded, and that a test source with a key in it
vanished from `glob_sources`, so the build skipped tests and exited 0. There were three causes:

1. Patterns are not the whole truth in a checkout. The index, submodule boundaries, global excludes and ignore files above the workspace count too.
2. `doublestar` implements another language: characters instead of bytes, and no `[:class:]`.
3. The walk dropped a path by returning early, so nothing could report it.

The earlier test compared one hand-written ignore file with Git, and passed.

## Options

| Option | Result |
|---|---|
| Upload the output of `git ls-files`, with no walk | Not built. `.allstopignore` can restore ignored files, and omissions must be named, so a walk is needed anyway. |
| Walk, and let Git's list decide each entry | Chosen. One `git ls-files -t --cached --others --exclude-standard` for each checkout or submodule becomes a tree that the walk descends. What the tree has and the directory lacks is deleted or sparse. |
| `git ls-files --recurse-submodules` | Not built. It cannot be combined with `--others`, so new files in a submodule would be missed. |
| Rewrite patterns for `doublestar` | What 575ed13 did, for braces and `/**`. See the table below. |
| Run Git on a throwaway repository outside a checkout | Not built. Users without a checkout would need Git. |
| A matcher of our own | Chosen; 180 lines. It keeps the set of matching prefixes, so no pattern takes exponential time. |

The generator of `TestRandomIgnoreFilesAgreeWithGit`, run for 12 seeds of 500 trees and with no pattern filtered out, made 362,648 files, of which
Git 2.39.5 ignores 90,936. Its patterns and names are far stranger than real ones.

| Matcher, outside a checkout | Files on which it differs from Git |
|---|---|
| 575ed13 | 18,490 |
| Today's | 0 |

Git 2.39 compares the literal start of a pattern separately, so the `**` of `a**/b` crosses directories, which gitignore(5) denies.
The matcher follows the program. The committed test leaves such patterns out, since another version of Git may follow the manual.

On a checkout of Go's `src` directory with nine common patterns and all 11,479 files tracked, 575ed13 selected 11,354 files and today's scan selects all.
Four alternating scans took 324 to 478 ms before and 370 to 495 ms now, on a shared and loaded host, so the cost of asking Git is within the noise.

## Decisions at the edges

| Case | Decision and reason |
|---|---|
| A tracked file that looks like a credential | Uploaded. Everyone with a clone has it, and tests need their keys. An untracked one stays out and is named: nothing tells a test key from a real one. |
| Git is missing, or refuses another user's checkout | The checkout's ignore files apply, and the submission says so. Failing would break containers with a mounted checkout, which worked before. Overriding `safe.directory` would trust that user's configuration. Global excludes are not read here. |
| Any other failure of Git | The submission fails, since a guess could leak. |
| A workspace that its checkout ignores | Git lists nothing, as under a home directory whose `.gitignore` is `*`. It counts as outside a checkout. |
| A `.gitignore` in UTF-16 | Git cannot read it, but 575ed13 did. Asking Git alone would have begun to upload those files, so its rules still apply to untracked ones. The same holds for lines that end in CR alone, which a trial with other encodings and line ends found silently misread. |
| A repository's `core.fsmonitor` | Disabled for the call. It names a program to run, and a workspace may come from an archive. |

## Outputs

The same fault existed in the other direction: only the values of a top-level dict were written. Now the path of an artifact is the
keys, fields and indexes that lead to it. Collisions that only a file system knows, such as `A` and `a`, are found by creating the
paths as empty files in the staging directory first.

A hint to pass `--output-directory` comes too late on a temporary cluster: the artifacts are gone and the build must run again.
Writing to the current directory would put them into the next upload, and the temporary directory has no bound. So they go to the user's cache directory, which keeps ten results.

## Further rules

An `.allstopignore` may be a symbolic link to any file. A linked `.gitignore` is not read, since Git does not read it either. Both files may be UTF-8, or UTF-16 with a byte order mark, and their lines may end in LF, CRLF or CR.
A workspace of under 32 KiB is sent whole. If the keys of a result are not usable as paths, the outputs that a temporary cluster saves are named by their digests.

## Details beyond the manual

**Which files are uploaded.**

| Workspace | Files |
|---|---|
| A Git checkout or worktree, or a directory in one | What `git ls-files --cached --others --exclude-standard` lists: every tracked file, and the untracked ones that Git does not ignore. |
| A submodule or another checkout within the workspace | What Git lists there. |
| A directory in no checkout, or one that its checkout ignores and tracks nothing in | All files that no `.gitignore` in the workspace excludes. |
| A checkout of another user that `safe.directory` does not list, or one on a machine without Git | All files that the checkout's `.gitignore` files and `.git/info/exclude` do not exclude, tracked or not. The submission says so. |
