# Commands on the user's own file system

## Problem

At 0962a31 the client guessed which directories a build needs, uploaded them, and a command saw them among the node's own files. Each wrong guess had its own repair: second builds,
placeholders, fingerprints of the nodes' compilers, lists of paths beside the roots. A compiler in the user's home failed, and a node's `zlib.h` silently replaced the user's.
Each edge also needed the chain of tree layers with everything that earlier edges had written, which left 20 to 130 of 1,200 slots busy on 600 machines.

## Design

A command's root directory is an overlay that shows only the user's machine. A **fact** is what that machine has at one path. The node asks for a fact at the first lookup, and reports the ids of those that the command used.
The client accepts the result only if each has been true since it made the job's hints. That is the only place where soundness is decided, so every cache on the way may be stale.

- **Since the hints, not now.** An observation counts for all jobs that began before it, so concurrent jobs share their `lstat` calls. The outputs get the time of the hints, from the kernel's coarse clock. Any edit that the run missed is then newer than they are.
- **Absence** is most of what a compiler learns. A directory's filter, 4 bytes a name, lets the node predict it. The report still names each missed path, and the client checks those against the directory's entries while its status is unchanged.
- **Planned outputs** are in the filters from the start. A first design marked their facts as volatile. That was unnecessary: the order of edges keeps nearly all commands from looking at an output too early.
  For the rest, hints carry the last 16 paths that have changed. libgit2 needed no invalidation, and GLib one or two.
- **Racy files** changed within 20 ms of their hashing, or 2 s on a file system without fractions. They are hashed again at each observation, and not remembered between builds.

## The lower layer

| Option | Outcome |
|---|---|
| One shared layer and a private one, as at 0962a31 | Needs to know in advance which directories will differ, because the kernel fixes a directory's layers at its first lookup. Facts arrive later. A private `mkdir` for each of about 50 directories was estimated at 3 ms, and not built. |
| One shared layer with reference counts | A command that has found a path absent must keep all others from adding it. Not built. |
| **One layer for each running command, which the user's next command inherits** | No locking. Each path is compared in memory before its first lookup, and usually needs no system call. Files are hard links into one cache for the node. |

Trees moved to the same layers. A listing now gets empty placeholders instead of all files, since Clang lists `/usr/lib`. What went wrong on the way:

- The first version entered the root with `chroot`. All tests passed as root, but neither an unprivileged agent nor the systemd unit has that capability, and every edge fell back to the client. `pivot_root` needs no further one. The tests now run under three kinds of account.
- The supervisor looks for a file named `core` before it observes the command, and the unwinder opened files through a frozen command's overlay. Either leaves the kernel with a lookup that no session has prepared. The first is now prepared, and the second uses the layer or a copy.
- A damaged file in a kept layer went into results, and from there into the shared cache. Each build now checks a CRC of each kept file that it uses.
- Under Meson, the program `gio/gio` appears while compilations look for `<gio/gio.h>` below it. A file that only ends a lookup now counts as absent.
- `tar` failed when a directory's times changed as it was filled. A tree's directory is now completed when it is opened. On a user's files that would upload whole directories, so such an edge fails on the node and runs on the client.

## The first wave

1,200 commands on 600 nodes need the same facts one after another. The coordinator asks the client once, and logs each answer that three nodes have needed. It answers those three at once, and paces the others, each of which then gets all that was logged meanwhile.
`TestFirstWaveSendsFewQueries` simulates 600 nodes, 60 directories and round trips of 5 ms, in virtual time. It has no cost for a packet.

| Coordinator | Queries | Bytes | Time |
|---|---|---|---|
| Cache only | 36,600 | 21 MB | 0.61 s |
| With the log | 36,600 | 22 MB | 0.61 s |
| **With the log and pacing** | 2,154 | 21 MB | 1.07 s |

The log alone gains nothing, because all nodes wait at the same step. At 20,000 packets a second, 36,600 queries and their answers would take a controller over 3 s, in which stops wait too.

100 real node processes on one host built 300 C++ files with 1,105 shared queries and 11 MB of answers, 110 KB a node, plus one query for each source. A manifest of facts as an artifact was planned, and dropped: at this size its tree of new connections would cost more.
That run also showed one query for each edge about `SOURCE.gch`, so the hints of a compilation now have the filter of its directory. With that, and with the first answer extended to named directories and to the neighbors of remembered headers:

| 1,000 C files on 4 nodes | Lookups that reached the coordinator | The client |
|---|---|---|
| The user's first build | 213 | 60 |
| A later build in a new directory | 24 | 12 |

Content of up to 64 KiB travels inside the answer, which needs no new pair of nodes. Larger groups of headers are one artifact. System files come from the node's own disk if their proof matches. None of this was timed on real machines.

## CPU time of an edge

Four nodes with two slots and one controller, confined to 8 cores of an idle 32-core machine; three runs of each commit, alternately. The edges compile an empty C file.

| ms for each of 1,000 edges | d6ec19f | 34d2eaf |
|---|---|---|
| Agents and controller | 19.5, 16.8, 20.1 | 19.4, 17.9, 17.6 |
| Supervisors | 5.9, 5.3, 6.1 | 5.7, 5.3, 5.2 |

**The target of 15 ms is missed.** Between these commits, sessions began to remember walked directories and interpreters, and the sandbox to skip the mounts that the new root covers. None of that shows above the noise.
A profile on a loaded host divides the agents' time: interception 35%, of which the view is 10; creating and removing about 16 directories 14%; storing outputs and the cache entry 7%; frames and Go's scheduler about 20%.
A timer slack of 1 ms for Go's monitor thread saved the agents about 3 of 29 ms there. It was not kept, because its effect on stops was not measured.

## Details beyond the manual

**File operations on a node.**

| On these files | Behaviour |
|---|---|
| Permissions | The command owns every file. The owner can always read a file and write to a directory. There are no setuid, setgid or sticky bits, so an edge that uses a file with one, or sets one, runs on your machine. Only a [test](../docs/tests.md#where-a-test-runs) sees the real owners and bits. |
| Your own permissions | An edge or test runs on your machine if it changes, or asks to write to, what you do not own or may not write; if it uses a program that either you or its owner cannot execute; or if it writes into a directory with a default ACL. |
| Renaming a directory that the command did not create | Fails with `EXDEV`, as in a container. `mv` then copies it. A test runs on your machine instead. |
| Hard links | Become separate files. |
| Times of directories and links | An edge or test sees yours. One that sets such a time runs on your machine. |
| Extended attributes, and files of `/sys` | An edge or test that meets one runs on your machine. Compilations may read files with attributes, and any command may read the number of CPUs and the size of huge pages. |
| `chown`, System V objects with a key, and POSIX message queues | An edge or test that uses them runs on your machine. |
| Sockets, FIFOs and core dumps | Are not outputs. |
