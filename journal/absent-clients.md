# Clients that sleep, and controllers that are away

## Problem

A laptop that slept for 60 s lost every Ninja build, also a stopped one, with exit code 1 and no reason. A debug session expired after 5 minutes.
An outage of two controllers for 60 s ended `run` and a stopped Ninja build with exit code 3, and the build of that `run` then ran on unattended ([operator-54](bugs/operator-54.md)).

The cause was one timeout for two different events. The coordinator took 30 s of silence for death unless a watchdog reported a suspension, and the watchdog sleeps with its machine.

## Rule

A connection that ends while its client is in contact means an exit, unless another follows. A connection that falls silent first means a sleep, and the pool keeps that client's build and sessions for two hours.
An attached client waits as long for the controllers. What it cannot deliver before it exits, its watchdog does.

## Telling an exit from a sleep

| Option | Verdict |
|---|---|
| One long timeout, with the watchdog for exits | A container that is killed takes the watchdog along, and its stopped build would keep its memory for hours. |
| The error that ends the stream | gRPC gives a handler the same cancelled context for a reset by the peer and for its own keepalive. The peer's FIN is no proof either: a laptop that wakes closes its stale connections. |
| **The time since the connection last received a byte, at the end of the stream** | Chosen. Each long call already has a probe every second on its connection, so `run`, debug sessions and client agents need no heartbeat of their own, and share one type, `presence.Tracker`. |

[client-exits](client-exits.md) had rejected this, because a closed stream looks the same after SIGKILL and after a reset. That is still true, so a closed connection only shortens the timeout:
to 30 s for a client agent, as before, and to 5 minutes for `run` and sessions, which an SSH tunnel must not cost their build. A watchdog that sees its client suspended undoes that.

A new coordinator has seen no connection, and so assumes a sleep. The time of an outage does not count, and each failover starts the two hours again.
Writing the last contact to Raft would bound that, at one write for each sleeping client and failover. No case needed it.

The requirement is an hour. The default is two, so that a sleep of an hour and the reconnection after it are well within it.

## What a sleeping client holds

Its running commands on nodes finish or lend their slots, no further edge starts, and a stopped build has no CPU slot anyway. It keeps the memory of frozen commands and its place under `--max-running-builds`, for at most `--max-client-silence`.
Cancelling sleeping builds when others queue was not built: it would make the promise depend on the load.

## Waiting for the controllers

The timeout is a value of the request's context, because one client makes both kinds of requests. Streams that follow a build wait for two hours. A debugger's single requests keep 30 s, so that an editor's queue moves.
Requests after Ctrl-C wait 10 s, less the outage that the client has already seen, and so usually fail at once.

A Ninja build that is neither stopped nor debugged and runs no local command still finishes alone after 30 s. Waiting would be right for a large build and wrong for CI, and the documents promise it.
The client tests that condition at each attempt, so a build with a running local command now waits instead of killing it.

The first fix of operator-54 let the watchdog outlive its client, and was reverted ([recheck-16](bugs/recheck-16.md)). Its three defects are gone:
the watchdog closes the descriptors that it has inherited, `run` no longer gives up while its user wants the result, and the watchdog does not need a first contact.
It stops waiting when its configuration file is removed, so a deleted local cluster leaves no process. If it dies too, the pool's own timeout applies, since the build now records that it ends with its client.

## The same stop afterwards

A silent client makes the threads of its local commands `unreachable`, as the guarantees require. After its return a notice asks for `refresh`, as for a late node.
At first each session refreshed by itself, which is more convenient. The fault suite rejected that within minutes: a revision may rise only on a failure or when a user asks for it.

I had expected a failover during the sleep to work unchanged. It gave a second `stopped` event in Ninja and test builds: the successor's stop lacks the client, and only complete stops had a digest that proves that nothing ran.
A stop that lacks only the client now has such a digest of the nodes. It claims nothing about the client, whose return is a new revision.

## Results

`test/outages` holds nine stops at once: Starlark, Ninja and test builds, each in the terminal debugger, in the adapter and under `pause` with `wait` and `logs --follow`. The Ninja and test builds have a frozen local command.
A sleep is SIGSTOP for the clients and their watchdogs, a cut network, and a new IP address at the wake. No machine was really suspended.

| Row | End | Test in `test/outages` |
|---|---|---|
| The client's machine sleeps | Fixed | `TestStopsOutlastTheSleepOfTheirClients`, `TestStopsOutlastTheLossOfTheClientsNetwork`, `TestStopsOutlastAFailoverDuringTheSleep` |
| Two of three controllers are down | Fixed | `TestStopsOutlastAnOutageOfTheMajority`, `TestRunningBuildsOutlastASleepAndAnOutage` |
| operator-54 | Fixed | `TestInterruptDuringAnOutageEndsTheClientAndLaterItsBuild`; in `test/operations`, `TestBuildEndsWithAClientThatWasKilledDuringAnOutage` |
| A cancellation has no reason | Fixed | `TestBuildOfAClientThatStaysSilentIsCancelledWithTheReason`, `TestClientsGiveTheReasonOfACancellation`, `TestClosedConnectionEndsABuildLongBeforeSilenceWould` |

`go test ./test/outages -run SleepOfTheirClients -absence 21m -timeout 0` repeats a long sleep. Each row is one run on a host with a load average of 100 to 280.

| Sleep | From the wake until all nine stops were inspected and their builds had ended, one after another |
|---|---|
| 60 s | 19.7 s. The clients still had their stale connections, which gRPC's keepalive gives up after 15 s. |
| 21 min 0 s | 2.8 s |
| 61 min 0 s | 3.6 s |

These three runs still had the automatic refresh. At a load average of 450 the test failed once: the starved pool declared its own nodes dead.

Both faults were also repeated for 60 s on 60 nodes that shared eight cores, at a load average of about 240, once each. The sleep was SIGSTOP alone.

| Build | Two of three controllers down | The client sleeps |
|---|---|---|
| A ring of 60 threads that syncs artifacts: detached or under `run`, running or paused | 4 of 4 right | 4 of 4 right |
| A stopped Ninja build of 60 edges | Equal to Ninja | Equal to Ninja |
| A running one | Equal to Ninja; finished alone | Equal to Ninja |
