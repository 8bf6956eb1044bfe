# Clients that die, wait or are edited under

The problems came from reproduced faults: a build that outlived `run 2>&1 | head`, a launched build that resumed after Helix
exited, and an upload that failed on a slow link. The figures are from single runs on a shared, loaded host.

## Cleanup after a client

| Option | Outcome |
|---|---|
| More signal handlers | Cannot cover SIGKILL, with which Helix ends its adapter, or a crash. Kept for SIGHUP, so that the exit code and result are printed. |
| The coordinator kills a build whose client has no connection | Not built. A closed stream looks the same after SIGKILL, Ctrl-Z, a reset or a partition, so a short timeout kills healthy builds and a long one cleans up late. Kept at 5 minutes for a launched debug session, which used to resume unattended. |
| A watchdog process at the end of a pipe | Chosen. The kernel closes the pipe exactly when the client dies. |

The watchdog gets the submission before it is sent, and repeats it to learn the id, so no moment is left in which a build
exists that nobody knows of. It costs one more process for each `run`, `debug` and session. If the machine or container of a `run` dies
together with its watchdog, the build runs to its end.

This gives up a documented behaviour: a killed adapter used to leave its stop for 5 minutes.

A wrong guess: the first test accepted any failure of the client, and passed after 181 s because its own timeout had killed a client
that was blocked in writing the stack dump of SIGQUIT to a pipe that the test did not read. The test now reads it, and requires the exit.

## Slow links

A probe shares its connection with an upload, so it waited behind megabytes in socket buffers and the client gave up after 3 s. A second
connection for probes was rejected without a trial: gRPC's own keepalive would still wait behind the data. Instead the controller pushes a report twice a
second on a stream that opens before the transfer, and any received byte counts as a sign of life. 1.5 MB each way at
250 KB/s take 12.8 s in the test, cluster start included, against 12 s for the bytes alone. On `testnet`, `run` with 8 MB at 2 Mbit/s
and a queue of 500 ms took 33.9 s, against 32 s.

The same report says whether the controller has nodes. A call that makes no progress while it says no goes to another controller. With one of
three controllers cut off from all nodes, the slowest of nine commands took 2.7 s. A first
version also dialled nodes to test the path; tunnels through node sessions made that verdict wrong, and it was removed.

Ctrl-Z made a client fail because the 30 s of an outage counted from the last answered probe. They now count from the failure, and one attempt counts for 4 s at most.
A `run` that was suspended for 62 s then exited with 0.

## Editors

dape sends the same `terminate` for quit, restart and the exit of Emacs, so no request can tell them apart; for an attached build
it now detaches. dape cancels any request after 10 s, so a slow launch is answered at 7 s. Answering at once was rejected, because most
failures are quick and editors show a failed response best.

A file used to match a module by the end of its path and its content, which a vendored copy satisfies too. A session now has
one checkout. For an edited file, refusing all breakpoints would have been safe, but a line diff keeps those on unchanged lines.
