# Two rules for rebuilds

## The problem

At 814fc310, 24 open bugs concerned when an edge runs. Allstop reran any edge whose output or undeclared input had changed, unless the build itself had made the change.
Local commands were not observed, so it guessed the writer: from the words of a command, from logged durations, and by repeating a build to see whether the change recurred.
Every guess had a counterexample, and a wrong one repeated a download or a patch over the user's edits. [Ninja rebuilds](ninja-rebuilds.md) and [hidden edits](hidden-edits.md) describe that design.

## The rules

1. An edge runs when Ninja would run it, and a script never runs for another reason.
2. A compiler, linker or `--remote` program also runs if a path that it used, listed, sought or wrote has changed. What changes while a script or Ninja is building follows the first rule alone.

## The mechanism

[Local observation](local-observation.md) has since changed what this entry says of local compilations, removals and supervisors.

`comparison.go` compares all runs with the files before and after each plan. A difference is adopted, or gives the run a reason that stays until its edge runs.
The scan uses that reason only if the present command is no script, which also disarms all that earlier releases have recorded for scripts.

`activity.go` says what is adopted. The kernel dates a change by the ctime or birth time, and the periods of scripts come from the same clock.
`.allstop/checkpoint` has a digest of the log that `-t restat` keeps, so a reconfiguration by CMake is not taken for a build by Ninja. During a plan it has a marker, which reveals a kill.

Three things depart from the letter of the second rule. Each gives Ninja's result.

- An observed command's own writes are adopted if they change another run's output, a listing in the build directory, or a path of an edge that the command needs. Otherwise a link and a later `strip` take turns for ever.
- A declared output counts only through the manifest, as before. Meson relies on that to avoid relinking.
- A removal or rename has no time. It is adopted if a script ran later in the plan than the edge, or if Ninja has built. Ninja's log gives no start of its build, and a kill no end, so those periods are wider than the builds.

`--env` is no reason any more, since neither rule names it, and a recompilation makes the scripts after it run.

## Options

| Question | Option | Result |
|---|---|---|
| When did it change? | Examine all paths at the start and end of each script | Exact for removals too, but two passes over all recorded paths for each script. Not built. |
| | The file's own times | Chosen: one pass, which replaces the one that the snapshot needed. |
| Where is the reason kept? | As an invalid line in `.ninja_log` | Ninja would rerun an edge that has become a script, and `--explain` would lose the path. Not built. |
| How is a local link observed? | This binary as a launcher that installs the filter and passes its listener over a socket | Built, and dropped. Without a tracer, a signal makes a waiting `stat` fail with `EINTR`, and the launcher's arguments show in the debugger. |
| | The nodes' supervisor and tracer, in place | Chosen. `TestTimerSignalDoesNotFailALookup` now covers it. |
| A local compilation | Its depfile and include path | Kept. One that was observed before is observed again, which replaces the inheritance of paths. An `.incbin` file of one that never was stays unknown. |
| An altered output | Moving it away | A command that reads its own output would lose it, so it is copied. |
| State 2 | Repeating all compilations | Their new outputs run scripts. Only those that no script follows run once more. |

Observation is not free. Twenty trivial links without a pool took 0.72, 0.86 and 1.08 s of CPU time at 814fc310, and 2.06, 2.53 and 2.69 s now: about 80 ms more for each.
The host had a load of 100, and the wall times of 2.7 to 13.7 s became 7.9 to 26.7 s. Each observed command needs a new supervisor; the share of that is not measured.

A wrong guess: listings in the build directory first covered declared outputs. 13 of 33 seeds of the random graphs then ran an extra edge, because an unquoted `[` makes Bash list its directory, and the test had removed an unrelated output.

## The rows

Tests are in `test/ninjaparity`. Those that compare with Ninja do so for 1.11, 1.12 and 1.13.

| Rows | End | Test |
|---|---|---|
| clients-8 | Fixed | `TestRemoteEdgeRunsAfterAListedDirectoryChanges` |
| clients-45 | Fixed | `TestEnvFlagRepeatsNoEdge` |
| clients-46 | Fixed | `TestChangedCommandKeepsItsUndeclaredInputs` |
| files-7 | Fixed | `TestNinjaRemovesATemporaryDirectoryOfTheSources` |
| files-21, final-24 | Fixed | `TestScriptRunsWhenNinjaRunsIt` |
| final-2 | Fixed | `TestLaterEdgeRemovesATemporaryFileThatWasRead` |
| final-5 | Fixed | `TestLaterEdgeEmptiesAListedDirectoryOfTheSources` |
| final-14 | Fixed | `TestLaterEdgeOverwritesATemporaryFileTwice` |
| final-21 | Fixed | `TestUndeclaredInputEditedDuringAChangedCommandStaysAnInput` |
| final-22 | Fixed | `TestMigrationKeepsAnEditAfterAPatchWithoutAnOutputFile` |
| clients-9, clients-52, files-3, final-15, final-16, signals-6, signals-9 | Equal to Ninja | `TestScriptRunsWhenNinjaRunsIt` |
| files-18, final-4, K5, ninja-6 | Equal to Ninja | `TestChangeDuringAnUnobservedBuildFollowsNinjasRule` |
| files-16, files-26 | Equal to Ninja | `TestMigrationTreatsThePartialOutputOfAScriptAsNinjaDoes` |

The test of final-21 had an unlisted script in its link command, which made the edge a script. It now lists that in `.allstopremote`.

Two reproductions expect a rebuild that the first rule withdraws: `second_edit_during_command.py` edits the input of a running script under Ninja 1.11, and `second_edit_of_observed_input.py` edits a file while a script runs.

## The differential test

`TestRandomHistories` applies edits of undeclared files and outputs, kills, `-t restat` and builds by either tool to two copies of a random project.
Ninja builds one, from whose log a model of the second rule removes edges. Both must run the same edges and have the same bytes. With a rule broken on purpose, of three seeds without a pool:

| Mutation | Failing seeds |
|---|---|
| None | 0 |
| Scripts are observed and rerun like tools | 3 |
| A recorded reason runs no edge | 3 |
| Changes during a script are not adopted | 3 |
| Changes by Ninja or after a kill are not adopted | 2 |

## Real projects

Ninja, Allstop alone and Allstop with three nodes ran the same number of edges and wrote the same bytes: cold, without work, after an edit, and without work again.

| Project | Cold | After the edit |
|---|---|---|
| libgit2 1.5.1 without tests | 182 | 4 |
| GLib 2.74: `gobject-query` | 124 | 3 |
| GoogleTest 1.12.1: the libraries | 8 | 2 |
| fmt 9.1: the shared library | 4 | 3 |

## Smaller decisions

- **Invalid log lines** were appended with old times, and ninjatracing found one of three edges. With new times it would count each edge twice. The old line is now overwritten in place, and restored once it is superseded.
- **`gtest_discover_tests`** is one `POST_BUILD` step among many, and runs the user's program. The longest understood start of an `&&` list now runs on the pool, and the rest on the client. The edge remains a script.
- **`CLANG_FORMAT` and `CDPATH`** kept every command local. Sending such variables could leak a secret, so a variable now counts only for the commands that may read it.
- **A cache miss** names all parts of the key, since a hash cannot say which one differs.

## Details beyond the manual

**The logs.** An edge runs when Ninja would run it. Allstop writes `.ninja_log` and `.ninja_deps` as each edge ends, and marks the edge as out of date there before it starts, so you can alternate between both tools, even after a failure or a kill.
It keeps the version of an existing log, and gives a new one that of your `ninja`.

**Compilers that cannot be observed.** Of what a server compiles, as for `sccache`, Allstop knows only the depfile and the include path. So it does where `ptrace` is refused, but then the edge runs again once it can be observed.

**Changes that follow Ninja's rule alone.**

- those made while a script ran, between Allstop's last build and the last write to the log after a build by Ninja, or after a kill. A removal has no time of its own, so after Ninja it counts as the last change of its directory;
- those of a file that an edge declares as its output, for the other edges;
- those that a command makes to an earlier output, as `strip` does, to the entries of a listed directory in the build directory, or to the paths of an edge that it needs.
