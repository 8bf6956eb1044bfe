# Ninja edges and tests as threads that the client drives

All figures come from one 32-core virtual machine that nine people shared, at load averages from 40 to 130, with a local cluster of three controllers and four nodes of two slots.
Times show ratios at best, and CPU times are inflated by slow system calls. Nothing here ran on real machines.

## Problem

At 0962a31 a Starlark `main` scheduled the whole plan, and every command was taken for a pure function of its files. That lost edits and returned old time stamps from the cache.
It also made the node of `main` the bottleneck of a large pool. The [earlier entry](ninja.md) describes that design.
Now the client is Ninja, and this entry is about what the pool adds to it.

## Which commands are understood

`commandclassifier` parses a command with `mvdan.cc/sh`, and accepts a short list of constructs and programs. Any doubt means that the command runs on the client, which is always right.

- **A name is not enough.** A file called `gcc` must be an ELF program, because Nix's and MPI's wrappers are scripts that read other variables. A link to `ccache` is replaced by the compiler behind it.
- **Utilities count only beside a tool.** `rm -f`, `cmp` and `cmake -E` are accepted with the options that CMake, Meson and GN use. Alone they gain nothing on a node.
- **`ar` is asked for its default.** Whether it writes times depends on how binutils was configured, so the client runs `ar --help` once.
- **`PWD` is forwarded if it names the build directory through a link,** because GCC writes that spelling into debug information.

A command of 1.1 KB takes 47 to 72 µs, half of it in the parser (`go test -bench . ./internal/build/commandclassifier`). For 100,000 ready edges that would delay the first start by 5 s, since the engine chooses
queues on one goroutine. After 16 understood commands of a rule in a row, the next are therefore only assumed to be remote, and are parsed on their own goroutines. A wrong guess costs a change of queue.

## What passes through main

| Option | Result |
|---|---|
| The spawn carries the hints, so an edge makes one call | Built first. An edit at a breakpoint was ignored, and a restarted thread ran the old script again, because its arguments still described the old files. All hints also passed through the event log of `main`. |
| The thread asks for its step, so an edge makes two calls | Chosen. Both faults vanish. The call overlaps the wait for a slot. Its cost was not measured alone. |

`main` keeps the handles of the threads in flight, and replaces its history every 32 batches. It joins nothing: the client hears from the coordinator when a thread has ended.

The table of targets rode in Raft and reached every node, which limited a build to about 100,000 edges. A node now knows only an index. A breakpoint carries ranges of indexes, and the table is sorted by rule so that
a rule is one range. Debuggers download the table and expand the stacks. Their copy has the old form, so old dumps need no migration. The wrong guess was that nothing else had changed: replay compared the whole recorded chain, and refused their variables.

| One run each | Client | Controllers | Nodes' agents |
|---|---|---|---|
| 2,000 edges of `cp`, load 53 | 2.4 ms | 1.9 ms | 13.5 ms |
| 40,000 edges of `cp`, load 68 | 3.5 ms | 2.8 ms | 17.8 ms |
| 2,020 small C compilations, load 44 | 6.2 ms | 5.0 ms | 37 ms |
| The same from the cache, two runs | 2.6 ms | 1.0 ms | 3.2 ms |

These are CPU times for each edge. Both builds of `cp` took 5 ms of elapsed time for each edge, but these runs cannot tell growth from load. In the compilations, 36% of a node's time served intercepted calls.
The client's profile was flat, and its memory was 160 MB and 660 MB.

## Failures

A failure on a node may come from its disk, its memory or the sandbox, and no exit code says so.

| Option | Result |
|---|---|
| Search the output for "No space left" and the like | Not built. It is a list that is never complete. |
| Run every failed edge again on the client | Chosen. The verdict, the output and the files that it leaves are Ninja's by construction. An error is reported one local run later. |

One broken header fails every edge in flight. The executor therefore applies `-k` itself, and the other failures are dropped without running. It also counts a failure before its thread has ended,
since the engine must not hear of it while a debugger can still restart the thread.

A test is different: its evidence is on the node, and a second run would hide a flaky crash. Its failure stands unless it has used the network or needs a fixture. The first version repeated every failure once any fixture had run, which hid such crashes.
GLib's suite found that tracing changes what `waitid` returns after a `poll` of a pidfd: 17 of its 336 tests failed only on nodes.
After that fix, 329 ran on nodes, and the four failures were those of `meson test`. libgit2's `offline`, which makes little but file system calls, took 125 s under `ctest` and had not ended on a node after six minutes,
at a load above 100 and with the lower priority of commands; [the test runner](test-runner.md#a-test-of-file-system-calls) has the cause.

A client that loses its pool at first always finished the build alone. That resumed a stopped build, and repeated the local commands that it had killed. It now does so only if nothing was stopped, debugged or running on it.

## Acceptance and installation

An accepted result releases its dependents before its download. Each edge is installed after its prerequisites, so a kill leaves a state that Ninja could have left.

- **A lost output** is built again. If the digests are the same, only the handles change. Otherwise each dependent finds, when its turn comes, that a prerequisite has changed since it began, and runs again.
- **A path that the user changed meanwhile** first made the edge run on the client. That destroyed the edit if the command overwrites or removes the path. Now the run counts as having come first, and the path is left alone.
  Only a declared output, or a file that the command read or appended to, makes it run again.
- **Two edges that write one undeclared file** were at first installed in the order of their downloads, so an append could count twice. `writeTable` orders them by acceptance.
- **An append by a local command was lost** when an installation renamed another edge's version over the file that it had open. The check of the ctime cannot see an open descriptor.
  An update of an undeclared file now runs on the client if any local command is running. A file lease would tell exactly whether the file is open, but exists only on Linux; waiting for the local commands could deadlock.
- **Times.** Outputs get the file system's time from just before the hints, plus a nanosecond for each distinct time among the command's files. A directory output gets it too: the differential test found one that was newer than its dependent.
  A command that sets a time runs on the client, because a cached time would be stale.

Downloads have their own connections. On a link of 3 MB/s, an edge that needed one small upload took 3.2 s behind a download, and 0.3 s afterwards.

## Where an edge ends first

- **A small rebuild** runs on the client if the sum of its last durations, over the cores, is within 0.5 s of its critical path. One edit of 2,020 edges took 0.30 and 0.39 s. This forgoes the cache after a switch of branches.
  Asking the cache first needs a lookup that never runs the command, which was not built.
- **A last link** with 64 MiB of inputs or more runs on the client if less than that remains to be downloaded. This follows from the bandwidths of the real pool, and was not measured.
- **A straggler** gets a second thread after twice its expected time plus 2 s, once the build leaves half of the slots unused. Without a history, the expectation is the 90th percentile of its rule. The first report wins.
  That thread at first hit the edge's breakpoint again, as after the death of any node had delayed the edge. An argument now marks it, and it passes.

## Downloading only the targets

With `--targets-only`, an accepted edge that nobody has asked for stays idle, because a local edge may still need it. Once the engine can start nothing more and all jobs are idle, they end without a download or a log entry.

| 200 random outputs of 1 MiB and a target of 20 MiB, through a proxy that allows each connection 10 MB/s at most | Three alternating runs |
|---|---|
| Default | 34.8, 35.1, 20.1 s |
| `--targets-only` | 3.6, 7.0, 3.4 s |

It is off by default: the directory is not what Ninja would leave, the next build repeats every omitted edge from the cache, and status lines come only at the end.

## Evidence on the client

The client ends with its build, but a failed command must open the next day. A process that lingers was rejected. The client leaves the command's directory, its added variables and the core files of a timeout in the user's cache directory.
`shell` and `gdb` then start a session there with the agent's own code. [Local crashes](local-crashes.md) came later.

## Details beyond the manual

**Unknown commands.** A wrapper or another program with a tool's name is unknown, also if only the compiler starts it. So are GCC's `specs` files and Clang's configuration files.
   It skips `sccache`, and `ccache` unless a setting such as `base_dir` or `compiler` can change the result, because the pool has [its own cache](../docs/cache.md).

**`--targets-only`.** If you asked for a link or a thin archive, or if an accepted edge must run again, all are downloaded.
