# ninja-2: a second edit during a build is taken for the build's own

Ids: ninja-2, ninja-3. Tier 1. Status: fixed

**Found by** an independent model that tested Ninja builds.

**Symptom** A file that was saved during two consecutive builds was never built again.

**Cause** To end cycles, the engine accepted any change that recurred: `acceptRecurringChange` read all versions of the run from the disk again, and `recordRun` stored no input time.

**Fix** A recurring change is accepted only if a node has reported that write, or if the content is the same as before.

**Test** `TestEditsDuringConsecutiveRunsAreBuilt` and `TestSecondEditOfAnObservedInputIsBuilt` in `test/ninjaparity`. `TestCommandThatKeepsTheContentOfItsSourceConverges` and `TestObservedInputThatALaterEdgeWritesCausesOneFurtherBuild` show that cycles still end.

**Cost** A local command that gives an input new content in every run now runs in every build, which is [files-3](files-3.md). The manual had promised at most one further build for it. Without observing the command, its write cannot be told from the user's.

**Wrong guesses and failed attempts** Not built: fanotify names the writer only for root, and inotify never does. An edit that is reverted within the command, in two consecutive runs, still looks like a `touch`.
