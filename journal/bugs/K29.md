# K29: a node did not start because its supervisor was killed

Ids: K29. Tier 2. Status: fixed

**Found by** the project's own journal ([test-reliability.md](../test-reliability.md)).

**Symptom.** A node once did not start, because its supervisor was killed. The supervisor can signal a pid that it has reaped.

**Fix.** A supervisor that dies before its first reply is replaced, twice at most. The sender of the original `SIGKILL` is unknown. After it has reaped a command's first process, the supervisor signals its group only while no process has that pid, and one of its own descendants is in that group. The check and the signal are two calls, between which the kernel would have to reuse that very id.

**Test.** `TestSignalSparesAProcessThatReusesAReapedPID` and `TestSignalSparesAForeignGroupWithoutALeader` in `internal/exec/command/supervisor`. `TestSupervisorThatIsKilledAtItsStartIsReplaced` in `internal/exec/command` shows the start.
