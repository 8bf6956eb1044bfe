# Make as one build

## Problem

A Makefile could run only as one edge on one node. Make has no manifest to read, so Allstop learns of a compilation only when it starts.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Finding the calls | Overriding `CC`; scripts in `PATH`; `ptrace` at `execve` | `ptrace`. libtool and many Makefiles ignore `CC`, and an override ends up in generated files. Scripts came first (a4767d8b has them): they missed absolute paths, hid the toolchain's directory ([make-1](bugs/make-1.md)), and started a shell and a Go program for each call. Once [exclusion](bugs/make-2.md) needed a tracer, they had no advantage left. |
| Waiting for the pool | A `ptrace` stop; a replaced system call | The compiler's first system call becomes `pause`, and then `write` and `exit_group`. A stopped process would not get Ctrl-C, and a write by the client could block a stop. Each exit restores the first call, so a process that is detached compiles by itself. |
| Width | `-j` with the pool's width; a jobserver with loans | Loans. With `-j500`, 500 local recipes run at once too. A call lends a token while it waits for the pool, and takes one back before it returns. A new loan goes to such a waiter before it goes to the pipe, where Make would compete for it. |
| A fallback | A thread that runs the compiler on the client; the same process | The same process continues. It has its descriptors, limits and terminal without any copying, and is frozen with Make. |
| Excluded files | Tracking as under Ninja | The whole build stays local. Ninja's log dates what was built without Allstop, and Make has nothing like it. |
| Start of `allstop compile` | `main`; an early `init` | `init` of a package with few imports. The other packages need about 10 ms. |

## Results

Four local nodes with two slots each and an empty cache, on eight cores of a host at load 100 to 200, at 9cc8c676, one run each. Both builds ran in the same path, from copies of one configured tree.
`perf record` at 1 kHz gave the CPU time of `gcc`, `cc1`, `as`, `collect2` and `ld` on each side. In the second run of each project, a node with a running compilation got `SIGKILL` during `allstop pause`.

| Project | Calls on the pool / on the client | Compilers' seconds on the pool / on the client | With the kill | Files that differ, in both runs |
|---|---|---|---|---|
| xz 5.4.1, with libtool | 191 / 0 | 41.8 / 0.1 | 49.9 / 0.1 | None |
| Git 2.39.5 | 505 / 2 | 478 / 0.3 | 381 / 0.4 | `boilerplates.made`, which holds the date |
| PostgreSQL 15.20 | 1,283 / 0 | 484 / 0.3 | 603 / 0.3 | None |

The nodes shared the cores with the client, so the wall times show no gain, and are left out.

## The cost of a command

300 one-line files with new content in each run, `-j8`, GCC 12, on eight cores of an AMD EPYC host at load 80 to 110. Allstop had three local nodes with three slots each and one controller, and distcc 3.4 one local server without pump mode or TLS.
Three alternating runs after a warm-up. The client's time is that of all descendants of the command, and the servers' is from `/proc`.

| | CPU time for each file, in ms: client | Servers | Wall time, in s |
|---|---|---|---|
| `make` | 19.6, 18.7, 21.5 | | 1.8, 1.2, 3.9 |
| distcc | 22.1, 22.7, 24.4 | 22.6, 22.5, 24.9 | 3.9, 3.9, 7.5 |
| Tracing and scripts (a4767d8b) | 25.0, 21.4, 25.4 | 61.5, 51.6, 74.8 | 10.5, 8.2, 20.8 |
| Tracing alone (a1ddfc6e) | 17.1, 16.3, 15.2 | 54.7, 55.7, 64.4 | 6.1, 6.1, 14.2 |

The launcher alone, with a copy of `true` as the compiler, in ms for each of 1,000 further calls: `make` 1.1, 1.5, 1.1; distcc without a server 4.5, 5.4, 5.6; tracing and scripts 12.8, 13.2, 10.5; tracing alone 5.7, 4.1, 3.4.

The aim was half of distcc's cost, and is missed: the client takes about 0.7 of it. The profile has the tracer at 20%, Make at 12%, and the hashing of the toolchain at 11%, and no larger part. distcc's client also preprocesses, so its cost grows with the headers, which this does not measure.

## The cost of tracing

An idle 32-core EPYC virtual machine, `-j8`, three alternating runs, wall time in s.

| | 2,000 recipes `echo x \| cat >$@` | Nothing to do for those | 300 one-line compilations |
|---|---|---|---|
| `make` | 1.0 | 0.01 to 0.02 | 0.6 to 0.7 |
| Without a tracer (f106e45c), which leaks | 1.1, 1.1, 1.1 | 0.13, 0.11, 0.12 | 3.5, 2.9, 3.0 |
| All shells with `-c` followed (9cc8c676) | 16.9, 17.5, 18.3 | 0.56, 0.59, 0.54 | 3.2, 3.4, 3.2 |
| No shell followed (an experiment) | 11.0, 10.8, 10.5 | 0.54, 0.56, 0.55 | |
| That, and the tracer polls between system calls (an experiment) | 8.7, 8.7, 10.5 | 0.41, 0.47, 0.41 | |

Tracing thus limits a build to between 110 and 190 such recipes a second. Each system call of Make stops twice, and Make is one process. The guess that this would cost about 1 ms for each recipe was wrong by a factor of five.
4ac6f286 followed a shell only if its script had `<`, an expansion, `.`, `source` or `eval`. That was a guess: `.SHELLFLAGS=-lc`, `BASH_ENV` and an exported function each leaked with it, so it is reverted.
Polling was not kept, because its gain is small and it changes every tracer. Breakpoints on Make's `stat` and `open`, instead of stops at all calls, were not tried.

## What an independent model found

Each was shown beside plain `make`, and has a test in `test/makepool`. The fixes that concern scripts were deleted with those, and their tests remain.

| Trigger | Result | Fix |
|---|---|---|
| An `.allstopignore` in the source directory of an out-of-tree build | A source generated from an excluded file reached a node. | At first a search of the top makefile's words, which missed included, recursive and computed names ([make-2](bugs/make-2.md)). Make is now traced. |
| `CC := $(shell which gcc)`, and then another `gcc` earlier in `PATH` | The other compiler ran. | A script runs its own compiler, unless `PATH` leads to the script. |
| `ccache gcc` with ccache's links in `PATH`, and an upgrade of GCC | An object of the old compiler | A script names the size and time of every program of its name. |
| `#include "/dev/stdin"` | An object without that text | A node refuses the paths of descriptors and of the terminal. |
| `SIGTERM` for the client alone | Make never got it. | It is sent on, unless an idle member of the process group has died of it too. A second signal would keep Make from deleting partial targets. |
| A compilation after any signal | It waited for the end of the build, which waited for Make. | The launcher is released first, and compiles locally. |
| `allstop make 3>file` | The jobserver replaced descriptors 3 and 4. | Make inherits free descriptors, without a shell. |
| `$(dir $(shell which gcc))ar` | No such file | The scripts are deleted ([make-1](bugs/make-1.md)). |
| `SIGQUIT` | A partial target remained. | It is handled as `SIGINT` is. |
| `ulimit -f 0`, or `2>&-` | The call succeeded on a node, unlike GCC. | A process with other limits on time or size, or without a standard descriptor, compiles by itself. |

Two first attempts kept too much local: all of `/proc/self/fd`, which Clang reads, and the word `../..` of Automake's `distcheck`, which led to other projects' rules.

Warnings from the pool had no colours, until [J61](bugs/J61.md).

These worked: xz out of tree under GNU make 4.4.1, byte for byte, with a node killed during a pause; its `configure` running again, `check` and `install`; timestamps after hits and with a source in the future; Ctrl-C with compilations on the pool;
the loss and return of all nodes, and of the whole pool; an unreachable pool; a user other than root; set-user-ID programs, daemons and a terminal in recipes.
