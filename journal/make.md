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
