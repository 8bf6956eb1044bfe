# Ninja rebuilds: stale outputs, then time

## Stale and wrong outputs

The [second audit](second-audit.md) found most of these. Its 282 comparisons with clean builds of `ninja` now all pass.

| Fault | Chosen | Rejected |
|---|---|---|
| `cp -u` only examines its source, so the cache compared only the size. | An examined file counts with its content in the tree, where digests are known, and with its modification time on the node. | Times in the tree: no other checkout would hit. Content on the node: `ls -l /usr/lib` would hash gigabytes. |
| A source that was opened with `O_RDWR`, or linked, counted as an output. | The node drops a copy with the same content, mode and time. A source that a command does change outdates it only after a change that no edge made. | A plain dependency: two edges that append to one log would outdate each other forever. |
| A listing lacked a credential or a name that is not UTF-8, and a write replaced such a file. | The edge runs on the client, and keeps the dependencies of its discarded run. | A notice: the output would still be wrong. |
| An LTO link lists `/tmp`, and was never up to date. | The listing of a private directory is not recorded, also if a root is below it. | |
| `.allstopignore` was not read. | What it excludes is an omission like any other. | Applying it to outputs: such a file may well list `build/` and `*.o`. |
| A compiler was replaced only on the nodes. | Access lists have a fingerprint for each path on the node. Every invocation asks which of them no node has any more. Usually the first node has all. | Comparing with the client's files: clients and nodes may differ. Requiring all nodes to agree: a mixed pool would never be up to date. |

The first fix began too broad. A compilation that looked for a header below the path of its own program then depended on that program's content, and missed the cache after each link.
A file that only makes a lookup fail now counts as any regular file.

The third has a price. Python lists the directory of its script, so a script beside `.git` makes its edge local.

The last one takes an unchanged libgit2 from 36–50 ms to 50–103 ms, in five alternating runs, and makes it need the pool.

## Time

All figures are for libgit2 on six cores, which also ran three controllers and three nodes. The host was shared, at load averages of 80 to 220. The variants ran in turn.

### One edit

The guess was that pinning 12,000 files dominates. A profile showed that the links cost more: copying objects into their views was 1.8 of the agents' 4.8 s of CPU time for three edits, one file after another.

| Eight runs each | Median time | Range | Median CPU time of the cluster's daemons |
|---|---|---|---|
| `ninja` | 0.96 s | 0.72–1.14 s | |
| Before | 2.32 s | 1.99–2.54 s | 2.8 s |
| Unused directories are not uploaded | 1.93 s | 1.85–2.40 s | 2.3 s |
| And a node passes its shared layer on to the next build | 1.91 s | 1.62–2.13 s | 1.9 s |

The last row's nodes also had the prefetching of [cold builds](cold-builds.md), so its gain is not that of the layer alone. It fell from 2.1 to 1.6 s over the
runs, probably because a link gains only on a node that has run one before. Afterwards copying was no longer among the 60 largest entries of the profile.

Pinning a tree by reference to an earlier build's would have needed a new kind of pin in the store, its collector and its repair. Leaving directories out needs nothing from the pool,
because the client already discards a result that missed an omitted path. It did need one more list: `mkdir -p data` creates what it misses, and so was no failed lookup.

Hard links into a store of copies would also have saved the copying. They change the `ctime` of a file that another build is reading, which makes `tar` fail. A whole layer has one owner at a time, and moves with one `rename`.

What remains is 0.15 s until the build starts, 0.1 s after its last edge, and on the nodes the intercepted calls of the linkers and the replication of their outputs.

### Clean checkout, warm cache

| Three runs each | Time | Of that on the pool | CPU time of the daemons |
|---|---|---|---|
| Before | 3.10, 2.55, 3.02 s | 1.6–1.8 s | 8.6–10.0 s |
| Access lists are downloaded into memory; kept | 2.54, 2.61, 2.57 s | 1.7 s | 8.9 s |
| And they are not synced; dropped | 2.59, 2.34, 2.19 s | 1.4–1.5 s | 7.5–8.3 s |
| And outputs are not synced; dropped | 1.78, 1.90, 1.84 s | 0.8–1.0 s | 4.9–5.5 s |

The last two rows only removed calls of `sync_artifact` from `ninja.star`, to find the bound. With them, the death of one node loses the results of edges that were reported as finished.
A safe version needs a client that runs such edges again, and was not built. Even the bound misses half of `ccache`'s 3.2 s, because
0.9 s is outside the pool's build: hashing and pinning a checkout without a state file, and recording 540,000 accesses.

### Clean checkout, with the syncs kept

The syncs were slow for another reason: each small artifact cost one call and one `fsync`. Within each table the versions ran in turn, nine times each, at load averages of 120 to 390.

| Commit | Change | Median | Range |
|---|---|---|---|
| Before 50fd492 | | 2.55 s | 2.21–2.99 s |
| 5d98e5f, timed at 559538d | Small sources are uploaded in packs. Small syncs and downloads go in batches. Concurrent cache lookups share their `lstat` calls. | 1.78 s | 1.47–2.57 s |
| e1159e9 and 50d01b5 | Downloads use eight staging directories, trees load faster, and a view creates declared inputs concurrently. | 1.66 s | 1.35–1.99 s |

The changes of one row were not timed apart. One edit took 1.8 to 1.9 s in all three versions, so the concurrent inputs show no gain here.

| Change, each on top of the last | Median | Range |
|---|---|---|
| d61b716: the client resolves each link once | 1.40 s | 1.25–2.31 s |
| 3b5c497: access lists are compressed, from 25.9 to 6.8 MB | 1.33 s | 1.22–1.62 s |
| The client's heap floor is 32 MB and not 128, because freeing its pages at the exit took 55 ms; dropped | 1.30 s | 1.20–1.36 s |
| 6be15b9: a node reuses the memory of a cache entry | 1.24 s | 1.05–1.34 s |

Each of those steps is within the noise. The first row's change was timed separately: 1.74, 1.60 and 1.62 s became 1.50, 1.45 and 1.33 s.
The client had called `EvalSymlinks` for `/bin/sh` and its like once for each edge, and ended 0.2 s after the build. It now ends 0.05 s after it.

The rest of the profile is flat. SHA-256 is its largest function, with 3% of the six cores.

### One edit of a shared library

All of the above was tuned to libgit2. The first edit of another project, GLib, took 9.4, 9.0 and 9.0 s, where `ninja` took 0.9 s. It ran 422 commands.
Meson lets a link depend on a symbol file, which `restat` leaves untouched unless the library's exports change. But the linker reads the library itself, so its recorded accesses relinked 400 programs.

| Option | Verdict |
|---|---|
| Ignore a library whose symbol file is an input, as `ninja` does | It trusts the symbol file. One that lacks the size of an exported array leaves a program with a copy of the old size. |
| Key the cache on the interface | A node cannot tell a linker from another reader. The cache still compares the content. |
| Compute the interface in the build's main thread | It needs a new builtin, and each library on that node. |
| **The client hashes the interface, and the link's record depends on that hash** | The symbol file decides within a build. The hash is checked after it, and a difference starts a second build. |

The edit now takes 1.75, 1.78 and 1.52 s, with 22 commands. Beyond the three of the library, they follow from generators that load it, and so must run.
The hash leaves out versioned imports, or each first call of a function of the C library would relink everything.

A second build exposed an assumption: an edge that had run was never planned again in the same invocation. It would have kept the output of the program's old version. It now runs again if a declared input does.

GN writes its `.TOC` file in the library's own edge, and `restat` applied to an edge as a whole. The library now counts as an output that changes with every run. This was tested with a manifest of GN's shape, and not with a real component build.

### What remains of one edit

One run for libgit2 took 1.42 s, and `ninja` about 0.8 s. Timers around each phase gave:

| Phase | Extra time |
|---|---|
| Intercepted calls: 6,600 of the compiler, and 12,000 of the longest link, at 12 µs | 0.22 s |
| The client reads its state, asks about the nodes' files, and plans | 0.08 s |
| It pins the upload and submits | 0.05 s |
| Nodes load the tree, ask the cache and prepare views | 0.05 s |
| They store and replicate the outputs, the last with 16 MB | 0.07 s |
| The client downloads that program | 0.04 s |
| It checks again, saves its state, and its process starts and exits | 0.07 s |

The [interception](preloaded-library.md) alone takes most of the 0.3 s that the target allows. A resident client would save about 0.1 s, and a download that overlaps the replication 0.03 s.
