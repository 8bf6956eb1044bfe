# Checking `allstop ninja` against Ninja

## The problem

At 0962a31, about 40 inputs made `allstop ninja` differ from `ninja`, most with exit code 0, while its own tests passed. Those tests stated what the
implementation was meant to do. The rewrite needed tests that state what Ninja does. `test/ninjaparity` was written from the reports and from Ninja's behaviour,
through the command line, without reading the new implementation.

## Choices

**Ninja checks the expected values.** Each scenario runs in up to four modes: under Ninja itself, without a pool, with a pool, and with its scripts passed to `--remote`.
The first mode corrected two of my expectations. Ninja accepts `# env-dep:X=y` in a depfile only with `deps = gcc`; otherwise it accepts the first build and refuses the second.
And Bash drops a `SIGINT` that arrives while it waits for a child, which made my own script hang an interrupted Ninja.

**A socket holds a command, not a file or a delay.** Edits during a build need a command that waits at a known point. A flag file would be an input of a remote command, and so part of what is tested.
A delay would be flaky. The command connects to a loopback socket of the test, and sends its mount namespace, which also says whether it runs on a node.

**Files that only the client has.** A local cluster shares the host's files, so it cannot show that nodes use the user's. The client therefore runs in a mount namespace of its own,
with another `/usr/include/glob.h` or with a copy of GCC whose bytes differ. A cache hit in the next clean build proves that the edge ran on the pool.

**A fallback hides failures.** My first remote mode passed nearly everything, because most edges ran on the client: a small rebuild stays there, and so does a script that reads outside the known directories.
The reasons of `--explain` showed that. With `--label` and `--workspace`, three cases that destroyed an edit appeared. A correct result says nothing about where an edge ran, so some tests assert the location.

## The differential test

One seed gives a graph of 16 edges of 15 kinds, a version of Ninja, and 11 steps. Ninja builds one copy. The other is built by Allstop three times in four, and otherwise by Ninja.
After each step the types, modes, contents and link targets must agree, and neither tool may have work in either copy. In a step without an interruption,
the same files must have been written, and no input and output may have the opposite order of modification times.

Running Ninja against itself was the only way to learn what may be demanded. Of the first 100 seeds, 11 failed. After these changes 200 of 200 passed:

| What Ninja does | What the test does |
|---|---|
| It fails with "multiple rules generate" if an edge lists its dyndep file twice. | Lists each input once |
| Version 1.11 has work again after a `restat` edge with a phony input, because it logs that input's time from before the build. | Gives `restat` edges no phony input |
| On an interrupt it removes an output that the command has changed, even a source file that is edited in place. | Restores that file, as its user would |
| After a `SIGKILL`, it once left an object unbuilt whose command had finished unrecorded. I infer that loading a dyndep file clears its "deps missing" flag. | Ends builds with dyndep by `SIGINT` or `SIGTERM` only |

An edit at a random moment has no single right result, and Ninja 1.11 misses an edit to the input of a running command. So one edge is a barrier, and both copies are edited while it waits.
Kills do come at a random line of output, and only the state after the next build is compared.

## What the tests found

On the binary of 0962a31, with a wrapper that hid its unknown flags and its status lines on stderr, 20 of 20 seeds and 87 of 140 other cases failed on a pool.
Four of my first inputs passed there although the report said they fail. The `rmdir` case, for example, had other files in its directory. I changed each until it failed as reported.

| On the new implementation | Found by |
|---|---|
| An altered output was kept if its size and time were the same, or if a `restat` edge had written it. | Scenarios |
| A remote edge that had overwritten or removed a file ran again on the client after the user wrote that file, and destroyed the edit. | Scenarios |
| A remote object was 2.4 ms older than the order-only input that a local edge had just written. The kernel had given that file a time finer than its coarse clock. | Differential test |
| A link that a remote edge had made got the time of its installation, so an edge that had already used it ran again in the next build. One seed failed in 10 of 60 runs under load, and in none of 50 after the fix. | Differential test |
| Times that a remote command had set, the order of its files, hard links and the mode of a truncated output were lost. | Both |
| A new file in a listed directory caused no rebuild, and a shared counter caused one too many. | Scenarios |
| 13 of 23 compilations ran locally, because no command named the top source directory. | The project with precompiled headers |
| **No edge at all ran on nodes that are not root**, because `chroot` was refused. Every build still succeeded, on the client. | The suite, run as `nobody` |
| Lookups on a node were cubic in the depth of the directory: 0.8, 3.7 and 27 s for 100, 200 and 400 levels. | The duration of one scenario |

Ninja 1.13's own `misc/output_test.py` passes 18 of 18 with a link to `allstop`.

## The fault suite

With `--ninja`, the debugged builds are chains of local and remote edges, and each edge appends a random line to its input. An output that was built on a discarded execution then does not begin with its input's file.
It is a flag, and not a third build on each cluster, so that the existing seeds keep their faults and their load.

| Run | Faults | Stops | Checks of a frozen local command | Of a suspended client | Violations |
|---|---|---|---|---|---|
| `--ninja --seed 2 --faults 90 --parallel 3 --nodes 5` | 90 | 475 | 442 | 168 | 0 |
| `--ninja --network all --seed 3 --faults 24 --parallel 2 --nodes 5` | 24 | 241 | 262 | 100 | 0 |

## Real projects

Each project was configured afresh and built in the same path by `ninja -j8`, and then on four nodes with two slots, with no flag and no `.allstopremote`. [The manual](../docs/ninja.md#tested-projects) has the results.
The share of the pool is one minus the CPU time of the local commands over that of the whole build under `ninja`. The host's load average was 60 to 180, so the elapsed times mean nothing. For this toolchain, Crashpad needed one `constexpr` removed, and protobuf C++14.

My first measurement gave 100% for a project that builds almost only locally. It took the client's `cutime`, which lacks the commands of a helper process that outlives the client. A subreaper gets those too.

The largest local programs were `llvm-tblgen` (37 s of 2,020 s), `protoc` (10 s of 1,094 s), and `msgfmt` with `gdbus-codegen` (9 s of 400 s).
After the Cargo build, Allstop had work once more, because the build script writes a file that the depfile names. [That is fixed](hidden-edits.md#cargos-generated-sources).

## A dump that expands

A file of 1.5 MB whose entry expands to 1.5 GiB took 4 GB and 21 s to refuse, because the entry was inflated whole and then parsed. A limit on the ratio was the obvious fix, but pending messages
can compress as well as zeros do, and stored dumps must keep opening. The reader now decodes one field at a time, and bounds the size of a field and their number. Six such files are refused in 0.2 s together, with less than 16 MiB each.
The number of fields may not exceed the compressed size. The most repetitive dump that I could write, 200,000 empty messages, has 1.5 bytes for each.

## The time of the suite

All modes of all cases took nine minutes on two cores that other work shared. Nine tenths of that was on a pool. The quick set now runs every case without a pool, and three random graphs with one.

## Details beyond the manual

**Interrupts.** Ctrl-C waits for the commands on your machine, so it does not end a build whose console command handles it, as GDB does.
An interrupt, or quitting the debugger, removes only the outputs of commands that it has interrupted on your machine. Other unfinished edges keep their files, and stay out of date.
