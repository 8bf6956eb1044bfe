# clients-11: A remote edge recreates its output directory, and its dependents stay stale in every later build

Ids: clients-11. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom.** If a remote edge with `restat` removes and recreates its output directory and changes only files in its subdirectories, the edges that depend on that directory are not run again and stay stale.

**Trigger.** CMake's `add_custom_command(OUTPUT site ...)`, which has `restat`, with a script in `.allstopremote`. The script runs `rm -rf site && mkdir -p site/pages` and writes below `site/pages`, or ends with `touch site`. Another edge depends on `site`. Edit the input, and build again.

**Cause.** `fileview/changes.go addChange` reports nothing for a directory whose kind and mode are unchanged, even if it is opaque or has a new time. `outputdownload/install.go setDirectoryTimes` sets the time of an output directory only if a direct child has changed. `restat` then finds the old time and removes the dependents from the plan.

**Fix.** The hints name the declared outputs that are directories, and a node reports a new modification time of one as a change.

**Test.** `TestDependentRunsAfterARemoteEdgeRecreatesItsOutputDirectory` in `test/ninjaparity`.

**Cost.** One more field in the hints.
