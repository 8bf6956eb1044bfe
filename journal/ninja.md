# Running Ninja manifests

All figures come from one 32-core virtual machine that was shared, at load averages from 45 to 250. Times show ratios at best. CPU times are
inflated too, because system calls were several times slower than on an idle machine.

## Problem

libgit2 and protobuf each needed a converter and guesses about headers, and a one-line edit cost 19 s or more where `ninja` takes 0.6 s.
[Views](command-views.md) and the cache solve what a command sees. This entry is about the rest: what is out of date, who schedules, and how outputs get home.

## The parser

The one Go port of Ninja that was considered, `maruel/nin`, was not available from the module proxy, and a debugger needs the first and last line of each statement.
The parser here keeps a rule's variables as text, and expands them on demand. It reads a manifest of 31 MB with 30,001 edges in 0.17 s of CPU time.

## What is out of date

| Option | Result |
|---|---|
| Modification times and depfiles, as Ninja | Not built. It misses a shadowing header, a replaced compiler and a restored file, all of which the cache notices. |
| Ask the pool's cache for every edge | Not built. An unchanged build would need a cluster, and 632 hits take 2 to 3 s. |
| A digest of all dependencies for each edge | Not built. It costs one hash step for each of tens of millions of pairs, and cannot name the file that changed. |
| A logical clock | Chosen. Each file has the generation in which its content last changed, and each edge that of its last run. A lost update only makes edges run, so the state file needs no `fsync`. |

An unchanged build of 30,001 edges first took 1.1 to 1.3 s of CPU time, against `ninja`'s 0.54 to 0.63 s. Most of it was parsing and the hashing of commands. The state now remembers the last request that was
up to date, and manifests are dependencies like any other. If no `lstat` differs, nothing is parsed: 0.38 s of CPU time, nearly three quarters of it in the kernel.

Wrong guesses:

- **That a failed lookup is a dependency like any other.** GLib's compilations look for headers below `gio/gio`, which later becomes an executable. They then seemed to depend on their own
  program, and `ninja` found a cycle in the exported log. Failed lookups are now a list of their own, for which only a change of kind counts, and views report `ENOTDIR` separately.
- **That depfiles must be read.** A recorded access list contains all that a compiler's depfile does. One that Ninja would delete now stays on its node, which saves one of three syncs and
  downloads for each compilation. With the change of the next section, a fully cached libgit2 went from 9.0 to 8.1 s of CPU time on the nodes; it was not timed alone.
- **That system files need no hash.** A hard link to `gcc` changed its `ctime`, and made all 632 edges out of date. They are now hashed at their first use.

Python lists the directory of its script. Installing any program in `/usr/bin` therefore reruns Meson's own steps. That is correct and was left.

## Uploads

Each build pins every file of its tree. Two things made that slow. A node hashed each replica again for the new pin, and the outputs of the last build were not where
their digests pointed, so the client uploaded them back. A durable replica now only passes the scrubber's check of size and time, and the state keeps each output's replica group.

| One edit of libgit2, 12,000 files | CPU time of three nodes |
|---|---|
| Before | 3.8 (the first edit); 3.3; 3.1 s |
| After both changes | 2.2 (the first edit); 2.4; 2.6 s |

## The scheduler

| Option | Result |
|---|---|
| Spawn every edge at the start, and let it join its inputs | Not built. Slots go by the order of spawns, so a critical edge that becomes ready late would wait behind thousands. Pools and `-k` need a central count anyway. |
| A scheduler in Go, behind builtins | Dropped in design. Its opaque values would hold artifact handles that a user could forge, and replay would depend on the nodes' version. |
| An ordinary Starlark program that the client ships | Chosen. Recovery, stops and post-mortem debugging needed no new code. |

Main keeps only a quarter more edges in flight than the pool has slots, and at least eight more, so the order of the rest stays its own. Each cache hit widens that window, and a miss resets it.

Giving an edge the outputs of its transitive inputs is quadratic: 20,000 compilations may each follow 2,000 generated headers. An edge instead sees all that finished before it started, as under `ninja`, which is one chain of layers.

30,001 trivial edges on six slots ran at 68 to 94 edges a second throughout. Each cost the nodes 27 ms of CPU time, mostly for its view and directories. The interpreter was under 1% of a node's profile.

## Outputs while the build runs

The log already reaches a client exactly once and in order, across failovers, and again after a `--detach`. Main therefore attaches each edge's changes to its status line. Lines from the edges' own threads would have no order between shards.

An edge syncs its outputs before it ends. Regenerating a lost one would not do: `protoc` wrote 12 different versions of one header in 12 runs.

## Edges on the client

`install` on a node would install on that node, and a version stamp without `.git` silently differs. Uploading `.git` would send credentials and gigabytes. Such edges run on the client. Those that the manifest does
not reveal are found by their failed lookup of an omitted path; the client then discards that result and all later ones, and remembers the edge.

## Results

[Performance](../docs/performance.md) has the figures of today's design. Of target 14 on one host, only the unchanged build is met.

| Miss | Cause |
|---|---|
| Cold: 1.6 to 1.9 times `ninja` | gcc makes 6,600 intercepted calls for a file of libgit2. The nodes used 80 to 90 s of CPU time beside the compilers' 155 s. With C++ it is far less: Crashpad took 53 s both ways on six slots, in one run. |
| One edit: 1.2 to 2.3 s more | In a traced run: 0.4 s to scan, pin and check 12,000 files; 0.1 s until the first command, while its node loads the tree; links of 0.3 to 0.9 s, in which each build copies the objects into its view again; 0.1 s to sync the last output; 0.1 s to end the build; 0.08 s to download. |
| Warm cache: equal to `ccache`, not half | 13 ms of the nodes' CPU time for each edge, mostly to sync two artifacts to three disks. Every replica shares the same six cores. |

Those are the figures before the work on [rebuilds](ninja-rebuilds.md), which narrowed the last two misses.

Six seeds of the random edit test, with 200 builds each, found no stale output.
