# Make as one build

## Problem

A Makefile could run only as one edge on one node. Make has no manifest to read, so Allstop learns of a compilation only when it starts.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Finding the calls | Overriding `CC`; rewriting `execve` under `ptrace`; scripts in `PATH` | Scripts. libtool and many Makefiles ignore `CC`, and an override ends up in generated files. A rewritten `execve` would also catch absolute paths, but would trace every recipe; it was not built. |
| Scripts or links | A link to the binary saves a shell | Scripts. `ccache gcc` checks the size and time of what it finds, so a link would give stale hits after an upgrade of the compiler. The directory is named after its scripts, and never removed. |
| Width | `-j` with the pool's width; a jobserver with loans | Loans. With `-j500`, 500 local recipes run at once too. A call lends a token while it waits for the pool, and takes one back before it returns. A new loan goes to such a waiter before it goes to the pipe, where Make would compete for it. |
| A fallback | A thread that runs the compiler on the client; `exec` in the launcher | `exec`. It has the launcher's descriptors, limits and terminal without any copying, and is frozen with Make. |
| Excluded files | Tracking as under Ninja | The whole build stays local. Ninja's log dates what was built without Allstop, and Make has nothing like it. |
| Start of the launcher | `main`; an early `init` | `init` of a package with few imports. The other packages need about 10 ms. |

## Results

Three local nodes with four slots each, on a host at load 60 to 120, one run each. Both builds ran in the same path, from copies of one configured tree.

| Project | Calls on the pool / on the client | `make -j8` | `allstop make` | CPU time on the client: Make / Allstop | Files that differ |
|---|---|---|---|---|---|
| xz 5.4.1, with libtool | 191 / 0 | 6.7 s | 9.2 s | 31.5 / 12.5 s | None |
| Git 2.39.5 | 505 / 2 | 23.5 s | 24.0 s | 153 / 16.5 s | `boilerplates.made`, which holds the date |
| PostgreSQL 15.20 | 1,283 / 0 | 50.6 s | 74.4 s | 269 / 42 s | None |

The nodes shared the host's cores, so these times show the overhead and no gain.

## The cost of a command

300 one-line files with new content in each run, `-j8`, GCC 12, on eight cores of an AMD EPYC host at load 70 to 80. Allstop had three local nodes with three slots each and one controller, and distcc 3.4 one local server without pump mode or TLS.
Three alternating runs after a warm-up. The client's time is that of all descendants of the command, and the servers' is from `/proc`.

| | CPU time for each file, in ms: client | Servers | Wall time, in s |
|---|---|---|---|
| `make` | 17.3, 18.4, 18.7 | | 0.8, 0.8, 0.9 |
| distcc | 17.0, 15.3, 14.1 | 22.2, 20.2, 19.0 | 2.0, 1.6, 1.5 |
| `allstop make` | 18.6, 14.9, 17.0 | 66.9, 54.4, 61.6 | 4.8, 3.4, 4.0 |
| `CC=/bin/true` | 0.9, 0.9, 1.2 | | 0.1 |
| That through `distcc`, without a server | 5.0, 4.5, 5.9 | | 0.2 to 0.4 |
| That through `allstop compile`, without a build | 5.4, 5.5, 6.3 | | 0.3 to 0.4 |

The aim was half of distcc's cost, and is missed: the launcher and the whole client each cost about as much as distcc's. distcc's client also preprocesses, so its cost grows with the headers, which this does not measure.

## What an independent model found

Each was shown beside plain `make`, and has a test in `test/makepool/environment_test.go` that fails without its fix.

| Trigger | Result | Fix |
|---|---|---|
| An `.allstopignore` in the source directory of an out-of-tree build | A source generated from an excluded file reached a node. | The top makefile stands in for Ninja's manifest: its source directories are roots, and its words name paths. A directory that is only computed, or named in an included file, stays unknown until a compilation names it. Observing Make would find that too, but disables `sudo` and slows every recipe. That remainder is open, as [make-2](bugs/make-2.md). |
| `CC := $(shell which gcc)`, and then another `gcc` earlier in `PATH` | The other compiler ran. | A script runs its own compiler, unless `PATH` leads to the script. |
| `ccache gcc` with ccache's links in `PATH`, and an upgrade of GCC | An object of the old compiler | A script names the size and time of every program of its name. |
| `#include "/dev/stdin"` | An object without that text | A node refuses the paths of descriptors and of the terminal. |
| `SIGTERM` for the client alone | Make never got it. | It is sent on, unless an idle member of the process group has died of it too. A second signal would keep Make from deleting partial targets. |
| A compilation after any signal | It waited for the end of the build, which waited for Make. | The launcher is released first, and compiles locally. |
| `allstop make 3>file` | The jobserver replaced descriptors 3 and 4. | Make inherits free descriptors, without a shell. |
| `$(dir $(shell which gcc))ar` | No such file | Open, as [make-1](bugs/make-1.md) |

Two first attempts kept too much local: all of `/proc/self/fd`, which Clang reads, and the word `../..` of Automake's `distcheck`, which led to other projects' rules.

CMake's Makefiles name the compiler by its path, so nothing reached the pool; with a launcher, json-c's 56 compilations did. Warnings from the pool have no colours, and a recipe's `ulimit` does not reach a node.

These worked: xz out of tree under GNU make 4.4.1, byte for byte, with a node killed during a pause; its `configure` running again, `check` and `install`; timestamps after hits and with a source in the future; Ctrl-C with compilations on the pool;
the loss and return of all nodes, and of the whole pool; an unreachable pool; a user other than root; set-user-ID programs, daemons and a terminal in recipes.
