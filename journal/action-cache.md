# The action cache

## Problem

A clean checkout rebuilt everything. A cache needs a key, but a command's inputs are known only after it has run, and include the compiler of whichever node runs it.
A hit had to cost about 2 ms and no CPU slot, and must never be stale.

## Decisions

Only the chosen designs were built.

| Question | Chosen | Rejected |
|---|---|---|
| Key | The request selects a record of runs, and each run lists its dependencies. | A digest of the whole tree: any edit misses. Depfiles: they omit failed lookups, the compiler, and most generators' inputs. |
| Who compares | The asking node, because only it knows its own files | The record's node, which would save sending the lists |
| The node's files | `lstat` of each at every lookup, with digests remembered by inode, size and times | A snapshot for each build: it would save about 0.9 ms, and attribute a new compiler's output to the old one. |
| Where outputs are | On their producer, as hard links | On the record's node: one call fewer for a hit, but a cold build would copy every output. Pins of the artifact store expire by time, not by size. |
| Replication | None | A lost entry costs one run of its command. |
| Users | Separate entries, by the name in the certificate | Shared entries: the record is not proof against a command that changes a path after the agent has read it. |
| Writes to the node | Judged by their effect when the command ends | Judged by the attempt: Python tries to write `__pycache__` below `/usr`, and would never be cached. |

On the node, `stat` and `open` are different dependencies; in the tree that was [a mistake](ninja-rebuilds.md). Otherwise `ls -l /usr/lib` would hash gigabytes. The assembler and the linker examine their old output, so a Ninja edge hides it; a
clean build could not use the entries of an incremental one otherwise. `cc -march=native` reads no file, so the processor's model is in the key, at the price of no sharing between models.

A directory output is one tar archive. Syncs, pins, regeneration and downloads then work unchanged, and a handle cannot name content that its build does not own. Equal files in two directories are stored twice.

## Measurements

libgit2 has 772 edges, with about 860 dependencies for a compilation. It was built with `allstop ninja` on a local cluster of three nodes, on a shared 32-core machine at a load average near 100.
After `ninja -t clean`, the pool took 1.4, 2.4, 2.1, 1.7 and 2.1 s, where the cold build took 59 s. A run with `--explain` showed 772 hits.

| CPU time of the nodes for one edge, from profiles of three such builds | ms |
|---|---|
| The lookup on the asking node | 2.1 |
| Of that, comparing the dependencies | 1.6 |
| Of that, `lstat` | 0.9 |
| Everything, with the thread and the syncs of its outputs | 12.2 |

## The clock

A clean build got the `__DATE__` and `__TIME__` of an earlier one, where `ninja` and `ccache` give the present ones. Reading the clock is no system call, and every compiler does it.
Searching the inputs for the macros, as `ccache` does, would miss `date` and generators, and would match comments in common headers.

So the outputs are searched for the present date, and for a time of day within the run. That happens only if the command looked up a time zone, which GCC does only when it expands such a macro.
A false match costs a miss.

A later search also covers seconds since 1970, and the modification times of the command's inputs, which `__TIMESTAMP__` and `date -r` print. An archive holds such times in binary or compressed form.
To depend on the times themselves would make every fresh checkout a miss, because a compiler calls `fstat` on each header. So the first 4 KiB of each output are compared with the signatures
of archives and compressors instead. The same check finds a private key, which came back unchanged after it was removed for rotation. libgit2 without its tests still has 182 hits for 182 edges.

What remains cannot be observed: a time or a random number in any other form, and a decision such as `test -nt`.

## Details beyond the manual

**Storage.** After each command, the node verifies its copies of the files that the command has read. When a node joins a pool of N nodes, about one command in N + 1 runs again.

**Why some runs are not cached.** A failure may be transient, and a server's answer may change. Another node may show a hidden path. A clean build must not get an old `__DATE__`, `__TIME__` or `__TIMESTAMP__`. The warning of `#pragma GCC dependency` depends on file times. A hit would not repeat a change to a file of the node. Nothing is recorded without namespaces.
