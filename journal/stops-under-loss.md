# Stops under packet loss

## Problem

With 2% loss, up to 8% of the release's stops were incomplete. A directive and a report are each one packet on an otherwise quiet link. TCP notices the loss
of such a packet only by its timeout, which on Linux is at least 200 ms, and a stop waits 230 ms.

## Options

`go test ./test/network -run PacketLoss -v`: 120 pauses of a build on 8 nodes, with 2% of all packets between members dropped. The host was shared, at load averages
of 40 to 70, and the runs of a row ran at the same time. Each row includes those above it.

| Change | Incomplete stops in each run | Total |
|---|---|---|
| None (the first three runs are from [network-faults](network-faults.md)) | 0, 6, 6, 3 | 15 of 480 |
| Ping the control link of each missing node every 50 ms, at most 4 times | 1, 0, 1, 0, 1, 0, 0, 2 | 5 of 960 |
| Ping the bulk link instead, if the report is there and waits for log lines | 1, 0, 0, 0, 2 | 3 of 600 |
| `TCP_RTO_MIN_US` of 100 ms on every socket | 0, 0, 0, 0, 0 | 0 of 600 |

A ping is an empty frame, which the node answers with another. Each of the two packets reveals a gap before it, and TCP then retransmits within a round trip.
The first plan was to repeat the directive, which has the same effect on TCP. But a node that is only slow would build and send its report again, so an overloaded
pool would get more work. A ping takes no lock of the build, and a stop that takes under 50 ms sends none.

The second change came from logging each ping. A report was waiting for lines at 31 first pings, 27 second ones and 19 third ones. With the bulk link pinged,
those counts were 16, 7 and 5. That did not show in the total. Pings cannot reach everything: log lines wait for a commit, which uses the link to a backup.
I did not trace the remaining cases.

The socket option covers all links, and also a lost stop request, which no ping follows because no epoch is open yet. It needs Linux 6.15, so the pings stay; on
older kernels the third row applies. It was not measured without the pings. 100 ms is above the usual stalls of small virtual machines ([stop-tail](stop-tail.md)), which should keep
spurious retransmissions rare. Lower values were not tried, nor was a longer timeout for the stop, which would exceed the 300 ms in which a client must have a partial stop.

## The wait for breakpoints

An attach took up to 950 ms on a loaded pool. It changes the breakpoints up to three times, and each change waited up to 500 ms for nodes not yet known to be slow.
That wait is now 250 ms. The effect on a loaded pool was not measured with this change. Reading that code also showed that a node was named as slow only once, to the sessions of that moment.
A session that attaches later now gets the notice too.
