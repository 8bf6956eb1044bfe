# Fewer packets and goroutines in a stop

**Problem** A storm on one host took 3 to 5 ms longer than in 814fc310, and [three to four times the bare barrier](stop-roofline.md). The second backup of each commit was only a suspect.

## Experiments

The method is that of [stop-roofline](stop-roofline.md#method), with one binary whose variants an environment variable chose. They ran in this order, three times. In the first round the machine waited 57 CPU seconds for its host,
against 17 and 3. No stop was partial or split. The bare barrier took 5.9 to 7.5 ms.

| Variant | Hit to `stopped`, p50 ms | `continue` to `stopped` |
|---|---|---|
| 814fc310 | 20.8, 22.3, 19.5 | 23.9, 24.2, 21.0 |
| Before these changes | 25.2, 25.7, 22.2 | 26.5, 26.8, 24.3 |
| A commit needs one backup (not safe) | 26.6, 22.7, 18.4 | 26.0, 24.1, 23.0 |
| Reports without compression | 27.1, 23.7, 21.6 | 25.4, 25.5, 23.4 |
| That, inline writes, and no acknowledgement of resumes | 24.4, 21.7, 21.1 | 29.2, 22.8, 21.8 |
| Those three, and hits are committed 10 ms later | 23.4, 18.1, 20.9 | 26.5, 20.2, 20.9 |

**The second backup is the cause:** in the two quiet rounds, one backup gave the times of 814fc310. It costs processor time, not a wait. The benchmark keeps 20 of the 32 cores busy on average,
and a stop competes with the commits of 20,000 messages a second and of its own 200 hits. Inline writes and the missing acknowledgements were not timed apart.

A profile of 200 nodes has no peak. A node spends about 1.4 ms on each epoch with its resume and traffic, a quarter of it in system calls, and the controller 0.27 ms for each node.
For 300 nodes that is 16 ms on 32 cores, so one host cannot come near 1.2 times a barrier that does nothing. That target is for separate machines.

## What is kept

| Change | Rule |
|---|---|
| Inline writes | The goroutine that creates a report or a stop request makes the system call. What the kernel refuses stays in the socket's wrapper, so it never blocks under the build's lock. |
| Compression | A frame that fits in one TCP segment of its path is not compressed. With packets of 1,500 bytes a typical report still is, and so stays one packet. |
| Resumes | The acknowledgement only served to correct a clock. A node's error is at most its lowest round trip, so below 25 ms it sends none. To the model that is a lost frame. |
| Lazy commits of hits | In a build of 32 shards or more, a hit waits for the log's timer of 50 ms, or for a request for variables. |

Lazy commits were rejected before, because a node that died within those 50 ms repeated its hits. A hit now has a hash of its thread's attempt and execution point, and the coordinator drops one that equals the thread's last shown hit.
That also closes the short window which an immediate commit had left. The commit stays immediate if the thread's start or previous hit is not committed, since the hash covers neither.
Without the comparison, `TestHitsOfALargeBuildAreNotRepeatedAfterARecovery` counted 66 hits for 64 in three of three runs.

## Result

Commit 9e161b71 alternated with 814fc310 on another such machine. Hit to `stopped` took 22.9, 20.3 and 21.2 ms against 25.1, 22.0 and 21.3, and `continue` to `stopped` 25.5, 28.1 and 24.4 against 26.8, 25.9 and 25.6.
The barrier took 6.2 to 6.9 ms. So the regression of one build is gone, and a stop still takes three times the barrier.

**On a saturated host it is not shown to be gone.** With the ten builds of [stop-roofline](stop-roofline.md#the-stop) for 10 s, 28 of 81, 17 of 81 and 30 of 76 stops were partial, against 18 of 73, 15 of 76 and 23 of 67 for 814fc310.
The machine waited 44 to 303 CPU seconds for its host in each of those runs. Every message still costs a second backup.

## Not built

- **Reports with only the changes.** Both ends would keep the last report of each build and node, with a repair for a lost base. On separate machines the last report is 20 ms behind the median, and its size is not the cause.
- **`stopped` from small confirmations, and early merging.** A node builds its report in 0.1 to 0.3 ms, and on separate machines the coordinator needs 0.3 ms after the last one.
- **A barrier without empty nodes.** The measured builds have threads on every node. A node whose shards [have left](slow-outliers.md) is no member.

## Found on the way

Each change shifts the schedules of the simulation, and two of those failed. A client that took its route from another one ended a call at a silent controller instead of retrying.
The simulator also let the next node leave while the previous one was gone but still listed, which broke the premise of its own check.

## An independent test

**The hash was not unique.** Each `continue_as` counts its sites from 0 in the same attempt, so a breakpoint in such a loop stopped once, and the coordinator dropped all later hits as repetitions, in a build of any size.
The hash now includes the number of continuations. `TestBreakpointStopsInEachContinuation` fails without it.

After that fix, 64 threads on 35 local nodes passed two breakpoints in each of three continuations. The totals of hits were exact after a node's death just after a stop or a resume, a failover and a drain, and so were a hit count of `% 2` and a logpoint after a node's death. Each ran once.
A failover after a node's death gave the stop a new epoch, with the same hits.

One of two recovered threads came back at the call before its hit, with that call's message pending again, and still marked as hit. A `next` then ended at the same breakpoint, and `continue` would have passed it.
That is the remainder in [stops-6](bugs/stops-6.md), since nobody had read its variables. Lazy commits widen its window from one commit to 50 ms.
