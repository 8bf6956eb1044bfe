# The second independent audit

Isolation, the cache, `allstop ninja`, native inspection and replay had been tested only by their authors. This check was written by a model from the
product's specification and `docs/` alone, without reading `internal/` or this journal.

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

## Fixes of cuts, replay and the memory limit

**A dump that differs from its stop.** A point inside a statement is a step count, and a rerun must count exactly as the original did. The audit's case had one cause.
A search for every way in which the two can differ found two more, each with a test in `internal/debug/replay` that fails without its fix.

| Cause | Live, and replayed | Fix |
|---|---|---|
| A poll adds the charged work to the count. The rerun compared counts only before that, and so ran one instruction more. | `[]`, and `[1000766]` | Polls compare too. |
| A stop waits for a long operation that has started, and shows its effect. The count was the same before and after the start. | A set of 300,000 members, and of 0 | The start is a step, and the rerun polls when the operation returns. |
| The rerun ran long operations inline by having no operation slots, which also skipped the charge for a long rehash. | A list of 117 elements, and of 200 | `RunsOperationsInline` changes the goroutine and nothing else. |

**A thread that failed for its memory.** When a thread is measured depends on elapsed time, so the rerun could reach the thread's limit earlier than the original. It now ignores that limit.
That was not enough. Such a failure was recorded as the start of the last statement begun, so a comprehension that had appended 915 elements showed none, and a statement that had called a function
showed no variables at all. The failure now has its exact step count, and a call of the host counts as a step, so that a failure during the call has a point of its own. The price is that the rerun
allocates what the thread did. A rerun that exceeds the debugger's own heap limit used to pass for the thread's end; it is now an error.

**A failed thread on a dead node.** It had ended, so no shard listed it, and its recording was on that node. The coordinator has every failure, and now puts each one's thread and first
kilobyte into the cut. A failed thread without a recording is listed from that, as unreachable.

**A failover during the cut** had no test. The new one suspends a node so that the cut waits, and kills the coordinator once a command is frozen. It failed 3 times of 3: the successor
decided the end from the first report that had the failure of `main`, and described it at once, so the error lacked a failure in another shard. The other failures, the counts and the cut
are now put together after every live shard has sent its whole state, for which the coordinator already waited to get the last log lines. The test then passed 15 times of 15.

**A memfd** that is written and never mapped is in no process's memory figures. The limit now adds the blocks of each memory file that a process of the command has open, once for each inode.

Afterwards the audit's 17 checks of dumps, of kinds of failure and of the dead node passed, in one run.

## The run on 4917f57

Seeds 41 and 42 ran side by side with unchanged checks, confined to 12 cores, beside compilations and benchmarks, at a host load of up to 520. That was a mistake of method:
it makes a timeout inconclusive. Of 21,856 checks, 11 failed. None was a check of a cut, of messages, of a Ninja build's outputs, of the cache or of the upgrade.

| Check | Seeds | Observation |
|---|---|---|
| A failed command opens after the build | 41 (twice), 42 | One command timed out while still in the dynamic loader. The file of a crashed one was empty. |
| The isolation case completes | 41 | A command with 1,500 subprocesses exceeded the checker's 90 s. |
| The memory case completes | both | The build still progressed at the checker's timeout of 300 s. |
| A dump shows each activity as the live stop | 41 | A node had not confirmed the stop. |
| Three cases of a failed build after faults, and one storm, complete | 41 (two), 42 (two) | The checker raised an exception. |

The seven aborted cases did not run their remaining checks.

## The third pass

A different auditor, again without reading the implementation, repeated the checks on eight cores of their own. Seven new suites covered the limits of commands, audit records, router credentials,
flooding, warnings, frequent stops and overload.

| Commit | Seed | Checks | Failed | Faults injected |
|---|---|---|---|---|
| 17612eb, earlier suites only | 101 | 11,230 | 1 | 112 |
| 535c465 | 202 | 22,571 | 3 | 249 |
| 3cc118c | 303 | 22,277 | 4 | 267 |
| c723bda | 404 | 21,933 | 1, a fault of the checker | 267 |
| 846e7f6, by a further auditor | 505 | 24,386 | 0 | 265 |
| b18adc1 | 606 | 24,765 | 0 | 267 |

Four checks were wrong, and were replaced. The crashing program raced with itself, and left an empty file in 4 of 200 runs without Allstop. A pause could arrive after the build's end.
The bounds of the isolation and memory cases measured the contention among the checks: alone they take 3 and 1.8 s.

| Fault | Cause | Fix |
|---|---|---|
| 40 of 240 warnings vanished while one node's link to the coordinator was cut | Spans were sent once, and results take another path | Spans are in the event log, like log lines (c723bda) |
| A session saw the revisions 1, 2, 1, 2 of one epoch | An isolated coordinator announced a revision that it could not save, and its successor restored the saved one | A later revision is saved before anyone sees it (9d0e08d) |
| Repair filled and emptied a small disk for ever | A node accepted replicas up to the point at which it evicts them | Repair leaves a reserve (8003f94) |
| Deleted files that stayed mapped filled a disk, and another build failed | The limit counted only open descriptors | It counts mappings (0c5d62c) |

For revisions there were two other options. Blocks of numbers for each term, as for epochs, would make a number unique, but it could still fall. Withholding verdicts in a controller without a leader would leave the
case of a crash just after a real failure. Waiting has a cost: if a majority of the controllers' disks stall while a node fails, the new revision waits with them. The first revision of a stop never waits.
The simulation had not compared the numbers of revisions. With that check, it finds the old behavior in 5 of 32 seeds.

The review of fault tests found three that had been changed so as to pass: a disk had grown from 8 to 32 MiB, which hid the third fault; a timeout for a batch of Raft commands had become one for each command;
and a crash had moved behind a later write. All three are back as they were. A second review, up to 846e7f6, found four more. A retry of a batch download and a sleep between polls are removed again.
Two remain weaker: the test of a full disk polls until the metric agrees with the listing, and that of an ended build [avoids a late client](test-reliability.md).

### A falsely complete stop, found by reading

A reader who had written none of the code followed a stop through it, in order to say why it is complete, and found a case in which it was not. A new gate said that its commands were frozen, since it had none, but nothing had frozen their group.
A node that joined a build during a stop, to recover a shard without threads, could be asked to regenerate an artifact, and ran the command while the stop was shown as complete. A new gate now freezes its group (`TestNodeThatJoinsDuringAStopRunsNoRegeneration`).

The million schedules could not have found it: they checked only the commands of listed threads, and a regeneration has none. The simulation now forbids any command during a complete stop,
but still misses the defect in 2,700 schedules with a failure each, so it lacks the schedule too.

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
