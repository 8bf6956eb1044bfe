# Directory names, and concepts that stood twice

## Problem

A model that saw only directory names found where a stop is handled, but not a compilation or a download. Both were in `build/poolexecutor`, with four jobs in 24 files.
Two caches from a file's status to its digest shared only their stamp, and there were two manifests.

## Names

| Before | After |
|---|---|
| `build/poolexecutor` | `remotecompile` runs edges, `remotesuite` tests, and `outputdownload` downloads and installs outputs. `poolsession` has the build and its threads. |
| `build/remotecommand`, which runs nothing | `commandclassifier` |
| `exec/native`, `exec/view`, `exec/facts`, `net/profile` | `backtrace`, `fileview`, `userfilecache`, `goprofile` |

After the first two rows, a fresh model's first guess was right for all three questions. It named the packages of the third row as misleading.
It also stumbled over `control/debugserver`, which coordinates every stop, and over the type `Coordinator` in `stop/epoch`. Those names remain.

`remotetest` was tried first, and the import test refused it: in Go, a package whose name ends in `test` supports tests.
The split has a cost. Edges and tests drive the same task, so `poolsession` exports about 80 names that were private.

## One cache

`filestamp.Cache` now serves the client's files, a node's own files, and the Ninja engine, which had gained a third cache. The copies had drifted apart:

| | Client | Node | Engine | Now |
|---|---|---|---|---|
| A file is not cached while it is younger than | 20 ms, or 2 s with coarse times | 2 s | It was always cached | As the client |
| A change during the read is found by | `fstat` | `lstat` | `lstat` | `fstat`, which examines the file that was read |
| Concurrent readers of one file | Wait for a lock | Share a read | Share a read | Share a read |

The engine's snapshot had a fourth rule for racy files, whose 10 ms did not exceed a tick at `HZ=100`. It uses `Stamp.IsRacy` too.
The value stays with each user, because the client needs a proof and the engine a fast hash. So does the client's file on disk. The product code has about as many lines as before.

## Two manifests

`WorkspaceManifest` is a sorted list of regular files with relative paths. A program globs it, and a controller checks that each file was uploaded.
`TreeManifest` is an ordered list of changes to a parent layer, with absolute roots, directories, links, deletions, times and packs. Both are released, and their encodings decide digests.

| Option | Result |
|---|---|
| One new format | A third reader, since both old ones must stay. |
| Parse a workspace into a `filetree.Tree` | It saves one binary search of 5 lines. It needs an invented root, a conversion of entries, a walk for globs, and a sort, because a walk puts `a/b` before `a.c` and the format does not. For 100,000 files it took 179 ms and 59 MB, against 62 ms and 28 MB (medians of 3, on a busy host). |
| Keep both, with one codec each in `filetree/manifest.go` (chosen) | The real duplication was within the workspace manifest: two encoders, and two parsers, of which the controller's skipped the version and the order. |

## Other duplication

A search for runs of six equal or equally shaped lines, over the tree without generated code, lists 803 pairs, nearly all of them imports. Without imports and boilerplate, 54 remain,
mostly flags, metrics, struct fields and cases of tests. Two were merged. The real copies were shorter than six lines, and were found by comparing the names and bodies of functions:

| Copies | Now |
|---|---|
| Eight loops over `KEY=VALUE` lists | `keyvalue` |
| Five of `Abs` followed by `EvalSymlinks` | `filetree.ResolveRealPath` |
| Three of an upload source for bytes | `artifact.NewContentSource` |
| Five test helpers that skip without a program, and five that read a file | `harness` |

Comparing those loops revealed a bug. The shell beside a saved failure appended the user's environment to the command's. `getenv` returns the first value of a variable and `sh` the last,
so the shell had the user's value.
