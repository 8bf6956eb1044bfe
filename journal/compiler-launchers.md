# Observing compilations behind a launcher

## The problem

A compiler runs again if a file that it used has changed, and for no other reason than Ninja's. A launcher such as `ccache` or `distcc` also uses files of its own, which every other compilation changes.
So a local compilation behind one was not observed, except behind `ccache` in its default environment, and missed a change of a file that its depfile lacks (rebuilds-5).
From reading, the opposite fault existed too: without a depfile, a launcher that could not be skipped was observed with its locks and entries.

| Launcher | End | How | Test in `test/ninjaparity` |
|---|---|---|---|
| `ccache` with variables in the command | Fixed | `ccache --show-config` gets the command's assignments and directory. | `TestCompilationBehindALauncherRunsOnlyAfterAChangeOfItsOwnFiles` |
| `distcc`, `icecc`, `buildcache` | Fixed | The command is observed. Of a process that runs the launcher, only `execve` counts; `/proc/TID/exe` tells which it is. | The same, also for `distcc` as the prefix of `ccache` |
| `sccache` | Equal to Ninja | Its server compiles, so the command is not observed. | `TestCompilationInTheServerOfSccacheFollowsItsDepfile` |

The tests run `distcc` and `icecc` without a daemon. In a trial with `distccd` 3.4 on loopback, a plain file compiled there and was then up to date. The file with `.incbin` failed there, `distcc` compiled it locally, and a change of the included file rebuilt it.
`buildcache` was not available, so it shares the code but was never run.

## Two runs that look alike

Let `data.c` hold `.incbin "data"` in one run, and be an ordinary file in the other. In both, the `sccache` client sends its arguments to a socket, and the depfile names only `data.c`. A change of `data` needs a rebuild in the first run and must cause none in the second.
Only the server's assembler opens `data`, and the server belongs to no command: it may be older than the build, and serves other builds. On a hit, no process opens `data` at all.
A rebuild would not help either: `sccache` 0.4.0 and 0.11.0 both answered the second compilation with a hit and the old content.

## Options

- **Always running the compiler without its launcher** makes every case right. It was rejected because a user without a pool would lose the cache or the other machines, and `-j100` would then run 100 compilers locally.
  Allstop does skip `sccache` on a pool, for an edge without a depfile, and for one whose last run was observed.
- **Listing the files of each launcher** needs each one's variables and defaults in every version. The process that makes a call is a fact of the kernel.
- **The same rule for `ccache`** would lose the files that it hashes on a hit, such as specs.
- **A private `sccache` server for each command** costs its start, and still sees nothing on a hit.
