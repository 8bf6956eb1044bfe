# Observing local commands

## The problem

[The second rule for rebuilds](rebuild-rules.md) says that a compiler, linker or `--remote` program runs again if a path that it used has changed, unless a script or Ninja was building at that time.
Its first implementation fell short in three ways, and observation had three side effects.

| Row | Gap | End | Test in `test/ninjaparity` |
|---|---|---|---|
| rebuilds-1 | A local compilation was known only by its depfile. | Fixed: it is observed. | `TestLocalCompilationRunsAfterItsIncbinFileChanges` |
| rebuilds-1 | A removal counted as a script's if one ran later. | Fixed: `removals.go` looks at the recorded directories when the first script starts and the last one ends. | `TestEdgeRunsAfterARemovalOutsideAnyScript`, `TestEdgeRunsAfterAnUndatedChangeBeforeAScript` |
| rebuilds-2 | Any removal after a build by Ninja counted as Ninja's. | Fixed: it has the time of its directory's last change. | `TestEdgeRunsAfterARemovalOutsideAnyScript` |
| rebuilds-2 | Under `strace -f` nothing is observed. | Fixed: the run is marked, and repeated once a trial command can be observed. | `TestEdgeThatRanUnderATracerRunsOnceItCanBeObserved` |
| rebuilds-3 | A daemon kept the filter without a listener. | Fixed: a process takes over the listener, and exits with the last daemon. | `TestDaemonOfAnObservedProgramCanOpenFilesAfterTheBuild` |
| | Each link started a supervisor. | Fixed: the supervisor replaces only its launcher thread. | `TestObservedCommandsShareASupervisor` |
| | GDB stopped Allstop at the tracer's signal 63. | Fixed: that is now SIGVTALRM, which GDB passes. | `TestGDBRunsAnObservedBuildToItsEnd` |

The case `removalAfterNinja` had required Ninja's result for a removal after Ninja's build, which the rule does not exempt. It now requires the rebuild.

## Cost

json-c without a pool, in seconds of CPU time, three alternating runs. The host had a load above 240, so wall times say nothing.

| Version | Cold | One edit (31 edges) |
|---|---|---|
| 814fc310 | 8.4, 7.6, 7.0 | 2.3, 2.1, 2.0 |
| Links observed, each with a new supervisor | 10.1, 10.2, 8.1 | 4.8, 4.4, 3.2 |
| Compilations observed too, supervisors reused | 12.0, 12.2, 9.0 | 4.3, 3.7, 3.6 |

The guess that new supervisors cause most of the cost of an edit was wrong. With reuse, `perf` gives them 10% of the samples and the client 27%, with no dominant function.

## Options

The alternatives were rejected by reasoning, without a trial.

- **Repeating every unobserved run** would never end on a host without `ptrace`.
- **The filter without a tracer** would work under `strace`, but lets a signal fail a lookup with `EINTR`.
- **Observing a compilation behind a compiler cache** needs either to skip the cache, which loses its hits, or to record the cache's own files. Such a command keeps its depfile and include path.
- **Dating a removal within a plan by its directory** would repeat an edge for ever if a later script removes its temporary input and Allstop then writes to that directory.
- **Two servers on one listener** cannot hand it over: a call that the exiting client has received would never get its answer.

## What is left

- If Ninja removes a file and anything changes its directory afterwards, the disk equals that after a later removal by the user. The edge then runs once more, which is the safe side.
- **rebuilds-4:** the kernel allows one listener for a thread. On a host that already has one, calls arrive as ptrace stops, and a daemon's calls fail once the client has detached. `TestDaemonCanOpenFilesOnAHostWithASeccompListener` is its expected failure.
