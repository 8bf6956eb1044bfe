# Native stacks of frozen commands

## Problem

A frozen compiler or test showed its `argv` and its output, and nothing else. GDB, attached by hand on the node, hung under the cgroup freezer.
The goals were one stack from Starlark into C, merged stacks of 600 commands in 2 s, no slower stops or listings, and no instruction executed during an inspection.

All figures are from one 32-core virtual machine that other work loaded to between 100 and 280, so CPU times are more telling than wall times.

## Registers

GDB hangs because `PTRACE_ATTACH` waits for a `SIGSTOP`, which a frozen thread never takes. `PTRACE_SEIZE` with `PTRACE_INTERRUPT` moves the thread from
the freezer into a ptrace stop, and the detach moves it back, both inside the kernel. The signal freezer already holds every thread in such a stop, so its
tracer reads the registers. `TestInspectionRunsNoInstruction` reads a spinning counter before and after 20 inspections under both.

`/proc/PID/syscall` needs no ptrace, but lacks the frame pointer, which code from `-O0` needs. It serves only threads that cannot be traced.
Handing the process to another tracer with `SIGSTOP`, as planned earlier, was dropped: its parent would see the stop.

Registers are read in the goroutine that controls the freeze. Memory is read afterwards, and the result is discarded if a thaw came first, so a resume does not wait for an unwinder.

## The unwinder

CPU time for a process with two threads, on a host that has the C library's debug package:

| Option | Each process | 600 processes | Verdict |
|---|---|---|---|
| `gdb -batch` on a core file | 276 ms | 166 s, extrapolated | Too slow. Kept for `allstop gdb`. |
| `eu-stack -i -s` on a core file | 58 ms | 35 s, extrapolated | Every node needs elfutils, and each process parses the same libraries again. It also lost inlined frames of an `-flto` program. |
| `eu-stack` without lines | 4 ms | 2.5 s, extrapolated | No lines |
| **Delve's interpreter of call frame information with `debug/dwarf`, in one helper for each request** | 2 to 3 ms in all daemons, and one start for each node | 2.6 to 3.5 s on 8 nodes | Chosen |

Delve's own stack walker expects a Go program, so the loop around its rules is ours. `TestLinesMatchGDB` compares the lines with GDB's for four sets of compiler flags. Python with
201 threads, Node.js, Java, Go and `cc1plus` were each tried once, and took 0.2 to 0.8 s through the command line. Go's system threads end in a needless remark about missing call frame information.

The helper is a separate process because it parses files that a command wrote, and opens any path that their debug information names. It has the command's account and root directory, and its memory goes when it exits.

Its start was mostly the compressed line tables of the C library (`BenchmarkFirstProcess`, three alternating runs):

| Change | ms |
|---|---|
| None | 97, 106, 95 |
| `klauspost/compress` for zlib. A wrong guess, and not kept. | 97, 95, 117 |
| **Only symbols from the C library's debug file** | 17, 18, 23 |

The C library's sources are not on the node anyway. `inspect native` of 600 commands then took a mean of 0.41, 0.31 and 0.59 s on 8, 75 and 300 nodes, and at most 0.62 s
(`BenchmarkMergedStacks`, five stops each). Before it took 1.0 to 2.3 s on 8 nodes and 1.0 to 1.4 s on 75, in a separate run at a similar load.

## The route

The controller calls the nodes directly, on the routes and tunnels of artifacts. Going through the coordinator would have put megabytes of stacks and shell output on the links of a stop.
Nodes answer without knowing an epoch, so the client follows with one query of its stop, which fails if the stop has ended.

## Listings

DAP does not say why a client wants a stack, and Helix requests all 4,000 at every step.

| Option | Verdict |
|---|---|
| Always fetch | Each step in Helix waits for all nodes. |
| Fetch in the background at each stop | Every step costs every node an unwinder. |
| Only on a console command | No editor shows the frames by itself. |
| A request for the next thread in the list is a listing | Fails for a client that lists concurrently or in another order. |
| **A request within 100 ms of one for another thread is a listing** | Chosen. It never applies to editors that are known to ask on demand. |

A listing of up to 1,000 threads still gets native frames, in one request, so scripts on small builds get the same answer whatever their timing. A pipelined
listing of 4,000 stacks took 97, 63 and 69 ms with one command, and 100, 72 and 67 ms with 600 (`BenchmarkListing` in `test/native`).

## A freeze that was confirmed too early

`TestFreezeStopsProcessThatHasATracer` failed under load: a byte appeared after the confirmation. The likely cause is that the kernel counts a thread in a ptrace stop as frozen, and
still does after `strace` has continued it, until it is scheduled and completes its `write`. The cgroup freezer now also requires that no thread is runnable, and reads the flag again.
On two busy cores the test failed in 3 of 120 runs before, and in 0 of 120 after.

The check costs a read of `/proc` for each thread. `BenchmarkFreeze` p50 in ms, three alternating runs:

| Two commands of | Before | After |
|---|---|---|
| 2 processes | 0.59, 0.61, 0.99 | 0.66, 0.93, 1.09 |
| 6 processes | 0.81, 0.76, 1.03 | 0.84, 1.40, 1.45 |

## Listings of real builds

On the Pool, listing all stacks of a Ninja build took 3.5 s, and up to 12.7 s. The guess was one unwinding for each request, but one request already fetched them all. The cost was in each node's helper,
which parsed all call frame information and all symbol names of `cc1plus` for some twenty frames. It now finds one entry through `.eh_frame_hdr`, and decodes only the names that it prints.
`BenchmarkCompiler` fell from 66 to 69 ms to 16 to 18 ms (three runs each, not alternating).

A listing still waited for the slowest of hundreds of saturated nodes, for frames that a build with more than 1,000 threads does not get anyway. So it also omits them above 64 running commands.
A selected thread has its native frames as before, and a command that waits for a slot no longer causes a request.

`bench pool --traffic native --builds 4 --threads-per-node 17 --compilers-per-node 4 --stacks 4000` on 180 one-core machines has 765 threads in each build, of which 180 run `c++`. One run each:

| Version | `stopped` to all stacks, p50 / max ms | Stops |
|---|---|---|
| 0962a31 | 1,112 / 1,513 | 28 |
| The cheaper helper | 375 / 620 | 45 |
| That, and no native frames above 64 commands | 71 / 98 | 36 |

Target 4 on one host is still missed. A profile of `bench storms` with 25 listings of 4,000 stacks had two thirds of its CPU time in the benchmark's own client, and one third in the adapter. I changed neither.

## Details beyond the manual

**Frames and sources.** Frames have function names where the program has symbols, and lines and inlined calls where it was compiled with `-g`. Debug information
comes from the program itself, its `.gnu_debuglink` or `.dwo` files, or `/usr/lib/debug`. The C library gets names only, and so does code whose `.dwo` file is missing or from another compilation.

The text of a source file is the input that its compiler had under that name, which the node finds through the commands that produced the program. There is no text if those had
different files of that name, if the compiler's command has changed one of its inputs, or if the program or a part of it has been synced.
For a Ninja edge or a test, it is your file of that name, if Ninja's logs show that it was compiled into the program and has not changed since, and it is not [withheld](../docs/security.md#secrets).

**Core files for GDB.** The core file takes as much disk as the process has private and shared memory, until GDB exits.
GDB cannot access memory that the process excludes from dumps. Unless the agent runs as root, the same holds for shared pages that this process has not touched.
