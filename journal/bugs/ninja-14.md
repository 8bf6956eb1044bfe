# ninja-14: a lost client is taken for a suspended one, and the reverse

Ids: ninja-14, K21, K22, K30. Tier 2. Status: fixed

**Found by** an independent model that tested Ninja builds, and the project's own simulation and audits.

**Symptom** The build of a client that was cut off ran for an hour. Ctrl-Z just after a reset cancelled a build after 30 s. So did a broken path to the coordinator alone. From reading: if the coordinator failed after it had recorded a `kill`, `wait` could return while local commands lived.

**Cause** The coordinator guessed from the order of silence and disconnection whether the client was suspended. Clients had no other path to a controller. Only the coordinator can ask the client to confirm the end, and it asked after its write.

**Fix** The client's watchdog, which no suspension reaches, reports every 2 s while the client is stopped. Any other silence of 30 s ends the build, and a client that returns after that finishes alone. A client that cannot dial a controller within 0.75 s also tries a tunnel through each other controller, with its own TLS inside. A cancellation is recorded only after the client has confirmed that its commands are dead, or has fallen silent.

**Test** `TestBuildOfACutOffClientEnds`, `TestClientReachesItsCoordinatorThroughAnotherController` and `TestClientThatLosesItsConnectionsWhileSuspendedKeepsItsBuild` in `test/ninjapool`, and `TestClientKillsItsCommandsBeforeACancellationIsRecorded` in `test/clientagent`. The simulation's agents have a watchdog, and it no longer lets them reconnect before a suspension.

**Cost** A client whose machine sleeps, or whose cgroup is frozen, now counts as cut off. Each dial of a dead controller costs a handshake with the others. `kill` takes one more round trip to the client. The wire protocol has a new call and a new lane.

**Wrong guesses and failed attempts** The simulation still accepts the end of a build whose coordinator accepts no connection from anybody for 30 s, which no tunnel helps.

**Second fix** A failure was still recorded first, because a deposed coordinator must not end the client of a build that goes on. The coordinator now records it as `decided_end`, which no client sees, waits for the client, and then records the end.
A successor that finds `decided_end` runs nothing and does the last two steps. A client that connects after the order to end gets it again.
`TestClientKillsItsCommandsBeforeAFailureIsRecorded` in `test/clientagent` and `TestSuccessorRecordsADecidedEndAfterTheClientHasEnded` in `internal/control/coordinator` show it. A failed Ninja or test build costs one more Raft write, and the pool state has a new field.
