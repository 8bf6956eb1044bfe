# unsaved-stop-is-resumed: a successor resumes a stop that only failed nodes knew of

Tier 1. Status: fixed

**Found by** the simulation, as `P1 stopped thread ran`: `go run ./test/simulation --schedules 40 --seed 3` at an intermediate commit.

**Symptom.** A build was paused 55 ms after its start, while it had one node. Its coordinator was isolated 8 ms later, and that node then restarted. The successor recovered `main` and let it run, while the debugger still showed the stop.

**Cause.** A complete stop is shown before it is saved, and a successor learns of it from the nodes. `finishProbing` took the absence of any such answer as proof that the build was running.

**Fix.** A successor of a debugged build now needs one answer from a node that any complete stop would have included: the owner of the first shard, or another owner that the predecessor has directed.
Without one it stops the build, and a notice says why. An owner without a directive does not count: in the failing seed, Raft held three such shards, which the predecessor had never applied.

| Other option | Why not |
|---|---|
| Save a stop before showing it, or copy it to the controllers' memory if the build has few nodes | It adds a round trip to the stop, and any number of nodes can fail with their zone. |
| Probe until the silent nodes are declared dead | The debugger would show their threads as stopped for more than 5 s, and a dead node still leaves the question open. |
| Ask the returning debugger what it shows | It may be suspended, and there may be several. |

**Test.** `unsaved_stop_test.go` in internal/stop/epoch, and `checkUnsavedStop` at the end of each seed of the simulation. Without the fix, 6 of 12 seeds failed there.

**Cost.** Nothing in a stop. A running build with a debugger stops without a hit if its coordinator fails while all its nodes are lost or silent for 1 s: to the successor, the two cases look alike.
The successor cannot prove that nothing ran, so its stop has a new epoch, and the debugger may get `running` just before it.
