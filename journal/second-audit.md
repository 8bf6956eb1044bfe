# The second independent audit

Isolation, the cache, `allstop ninja`, native inspection and replay had been tested only by their authors. This check was written by a model from the
requirements, the interface and `docs/` alone, without reading `internal/` or this journal.

## Method

Pools of three controllers and three to eight nodes ran with default flags, each daemon in its own network namespace of `test/harness/testnet`, and commands as `nobody`. The host had 32 shared
cores at a load of 60 to 110, so no latency was judged except the documented timeouts. Every request and answer of the command line, the terminal debugger and DAP was recorded.

Faults came one at a time, inside and outside stops. Nodes and coordinators were killed, wiped, restored from an old copy, suspended, given a full disk, cut off in one or both directions,
and cut off from only some members. Nodes also had their stored files corrupted, and the whole network lost 2% of its packets.

| Workload | Oracle | Promises |
|---|---|---|
| 14 threads exchange about 500 messages a second, a fifth of them to one thread. Each hashes the order of its receipts into its messages, log lines and artifacts. | Counters against pending messages for every pair at every stop; every hash that anyone saw against the final history | The cut, identical inspections, silent nodes within 5 s, exactly once, synced artifacts, shown values survive, a dump equals its stop |
| 60 threads hit one breakpoint and extend a chain of flushed artifacts, with restarts | The hash chain | No hit is lost; restarts and regeneration equal a clean run |
| 53 small manifests with edits; a random graph of 72 edges with undeclared files; CMake and Meson projects | A clean build by `ninja` | Incremental and cached builds are right, also under faults and after a killed client |
| A threaded C program that appends to a file, crashes or times out | Equal files, CPU times, stacks and GDB variables before and after a fault | Nothing runs in a stop; shell, GDB and export; other users are refused |
| Commands and builds that exceed their memory | The documented limits; a second build survives | Isolation and memory bounds |
| A build that fails after 22 MB of messages; mutations through aliases | Values that the build printed; the live forward steps | Cuts, dumps, reverse steps and `sender` |
| The examples, documented programs and commands of 575ed13, and a pool that it wrote | That commit's own answers | Upgrade |

## Findings

Of 11,355 checks in a run on dd59c60, 21 failed; 7,978 of the checks are pairs of threads in cuts. No promise about stops, messages, artifacts, recovery or the upgrade was violated.
The faults, all present in that commit, were in the new features:

| Fault | Effect |
|---|---|
| The cache compared only the size of a file that a command had examined, even of a declared input. `cp -u` decides by time, and so never reads a file that is current. | A cache hit left an old file |
| A source that a command opened for writing without changing it, as SQLite does, or linked with `ln`, was no dependency. | A stale output |
| A file whose name is not UTF-8, or that is withheld as a credential, was silently absent from an edge's directory listing. | An incomplete output |
| A GCC link with LTO depended on the entries of `/tmp`. | Never up to date |
| A manifest with CR line ends that begins with a comment was read as empty. | Success without a build |
| The cut left out a failed thread whose node had just died. | The cause of the failure was not listed |
| A thread that had failed at its memory limit could not be replayed. | No variables |
| The dump of a thread that had stopped inside a long comprehension showed another value than the live stop, in 1 of 9 stops. | A wrong variable |
| `memory_mib` did not count a memfd that is written and not mapped. | 300 MiB passed a limit of 100 |

The comparison with `ninja` found most. It needed no failure of a machine: what found faults was the variety of ways in which real tools use a file, and a sequence of edits
that returns to an earlier state, so that the cache has an entry to misapply.

## Wrong guesses

- A suspended agent seemed never to return, three times. Each time, the shell that had started the checker had exited during the suspension, and the suspended processes had got
  SIGHUP. A plain `sleep` died in the same way. With the shell alive, 108 of 108 suspended agents returned.
- Clean rebuilds of the random graph had no cache hit after an incremental build. Its edges overwrite undeclared files, whose presence the cache compares. That is safe, and with the files declared they hit.
- 600 MB of messages exceeded the checker's timeout of 90 s at a load of 200. The checker now requires progress every 15 s, and allows 300 s; it took 103 s on the test network, with a small heap. On loopback, with no such limit, 200 MB take 2.1 to 2.5 s.
- A controller on a full disk did not become healthy again. It exits with the reason, and needs a restart.
- A session that attaches gets no earlier log lines, and a live `step` stops once more in the caller than a replayed one. Neither breaks a promise.

## Not checked

Figures of speed, 40 sessions, power loss, two failures at once, agents that are not root, hosts without namespaces, and real editors.
`ReverseSteps` and `TestRebuildsFollowUndeclaredReads` in `test/promises` keep the two cheapest oracles.
