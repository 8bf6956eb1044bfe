# ending-thread-goes-back-in-a-handover: a handover changes the stack of a thread that has returned

Tier 2. Status: open

**Found by** the simulation, in one seed with `--groups --failure-interval 2`, as `P1 handover changed a thread`.

**Symptom** A thread's last command timed out with `check = False`, and the thread returned. A stop 1.3 ms later showed it in a command, at the `def` line of its entry function.
After its node had left, the next revision of that stop showed it at the line of the command.

**Cause** (from reading) After the interpreter has exited, `runAttempt` calls `releaseFailedJob`, which kills the processes in an operation. That is a safe point, but `newPositionRecord` has no position for it.
The successor therefore shows the last logged one. `waitForSpill` and `endFailedProcesses` look alike.

**Fix** None was tried. The release could leave the thread outside a safe point, or the report could show the logged position.

**Test** None yet.
