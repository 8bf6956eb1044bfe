# K5: edits during a local command are missed, or count as its own output

Ids: K5, K6. Tier 1. Status: fixed

**Found by** the project's own audit ([hidden edits](../hidden-edits.md), [the engine](../ninja-engine.md)).

**Symptom** An older file that `mv`, `cp -p` or the rename of a directory put in place of an input during a local command was never built. An output that the user overwrote while a later command ran was kept.

**Cause** Only modification times were compared. Any job that named or needed an altered output counted as its writer.

**Fix** `source_edits.go` compares the inode, size and times of each known input before and after a local command, and the content of declared ones, so the build's own `ln` or `chmod` causes no work. A newly discovered input counts as edited by the change times along its path. `attribution.go` accepts an altered output if a node has reported the write, if the command spells it out, or if it recurs in the command's next run, which it forces. The manual has its earlier promise again.

**Test** `TestOlderFileThatArrivesDuringALocalCommandIsBuilt`, `TestOutputThatTheUserAltersDuringALaterCommandIsRepaired` and `TestScriptThatChangesAnEarlierOutputCausesOneFurtherBuild` in `test/ninjaparity`.

**Cost** Two more `stat` calls for each input of a local command, and a hash of its declared sources. A script that changes an earlier output causes one further build in each build directory.

**Wrong guesses and failed attempts** The seeded comparison with Ninja found that a file in the edge's own directory output counted as an edited input. What remains is a user who alters an output during two consecutive runs of one later command, or while `strip` has it as an argument.
