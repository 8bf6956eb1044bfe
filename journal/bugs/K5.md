# K5: edits during a local command are missed, or count as its own output

Ids: K5, K6. Tier 1. Status: equal to Ninja

**Found by** the project's own audit ([hidden edits](../hidden-edits.md), [the engine](../ninja-engine.md)).

**Symptom** An older file that `mv`, `cp -p` or the rename of a directory put in place of an input during a local command was never built. An output that the user overwrote while a later command ran was kept.

**Cause** Only modification times were compared. Any job that named or needed an altered output counted as its writer.

**Fix** `source_edits.go` compares the inode, size and times of each known input before and after a local command, and the content of declared ones, so the build's own `ln` or `chmod` causes no work. A newly discovered input counts as edited by the change times along its path. `attribution.go` accepts an altered output if a node has reported the write, if the command spells it out, or if it recurs in the command's next run. Unless an earlier build has changed the output too, the next build of the same targets forces that: it runs the producer and all that followed it again. The manual has its earlier promise again.

**Test** `TestOlderFileThatArrivesDuringALocalCommandIsBuilt`, `TestOutputThatTheUserAltersDuringALaterCommandIsRepaired` and `TestScriptThatChangesAnEarlierOutputCausesOneFurtherBuild` in `test/ninjaparity`. `TestOutputOfAnEarlierBuildThatTheUserAltersDuringACommand` and `TestChangesByTargetsOfSeparateBuildsSurviveARepeatedBuild` cover an output of an earlier build. `TestOutputThatTheUserAltersDuringACommandWithoutAnOutputFile` shows what is left.

**Cost** Two more `stat` calls for each input of a local command, and a hash of its declared sources. For 3,000 trivial edges with 100 headers each, in two runs on a loaded host, a cold build took 13.2 to 13.9 s of CPU time against 13.0 to 13.6 s, and a rebuild 11.5 to 12.5 s against 9.8 to 10.0 s. A script that changes an earlier output causes one further build in each build directory.

**Wrong guesses and failed attempts** The seeded comparison with Ninja found that a file in the edge's own directory output counted as an edited input. The first version took every doubtful change for the user's. A model that tested it showed that `ninja sign; ninja bundle` then relinked the program and packaged it unsigned. A repair destroys the change, so it is safe only as a repetition of the same build; otherwise the change is kept, as Ninja keeps it. `TestChangeByATargetSurvivesTheBuildOfAnother` shows that. Large and linked inputs were not hashed, so a command that touched one ran in every build. Only observing local commands could close the rest.
That was considered and not built: fanotify gives an unprivileged listener no pid, a lease misses a rename, and seccomp or ptrace breaks `sudo`.

A source that a later local command rewrote with equal content was accepted only if its two times were equal, so `sed -i` sometimes caused further builds on a loaded host. Both times must now lie within that command, which `TestSourceThatALaterCommandRewritesAndThenRenamesConverges` checks.

**Why the rest has no fix** Let a later edge run a program that signs `app` unless it is signed. In one history the program writes `app`, and the change must stay ([files-1](files-1.md)). In the other the program only reads, and the user writes the same bytes at the same time, so `app` must be rebuilt. The manifest, the logs and the status of `app` are equal, and what a program does cannot be decided from its file. Another run of the program writes nothing in either history. Only a run after the producer separates them, and in the open cases that runs a target which the user has not asked for, such as `install`, or destroys the changes of earlier builds. The command's I/O counters are no evidence, since they name no file and miss a rename.

**End of K5.** Equal to Ninja, by [the rules for rebuilds](../rebuild-rules.md): `TestChangeDuringAnUnobservedBuildFollowsNinjasRule`.

**End.** Equal to Ninja: see [rebuild-rules](../rebuild-rules.md), which names the present test.
