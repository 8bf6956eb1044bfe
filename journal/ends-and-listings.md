# An early `wait`, and unlisted threads

## `wait` returned before the commands were dead

The end of a build goes into Raft before the nodes drop their state, because a successor must find either the end or the shards.
A follower that was already connected got the end from the coordinator, after the nodes had confirmed. One that connected later got it from the record, on any controller.
A test had been changed to connect early.

| Option | Verdict |
|---|---|
| Kill the commands before the Raft write | A successor may not know of a user's `kill`, and would go on with a build whose commands had all exited with 137. |
| A second Raft write, "commands are dead" | One more disk write at the end of every build, and somebody must make it if the coordinator has failed. |
| **The controller that serves an ended build waits for that build's last coordinator** | Chosen. One call between controllers, and nothing is stored. |

To check it, I suspended a client agent, killed its build, called `wait` 400 ms later, and resumed the client after another 500 ms.
On three controllers, all 6 calls returned after 557 to 690 ms, with the command dead. The original test is back.

### If that coordinator fails

A coordinator that died, restarted or lost its quorum between its write and the confirmations let `wait` return at once. The last case was worse than I expected: it told its own watchers of the end, because an event still runs after the loop has stopped.

| Option | Verdict |
|---|---|
| Keep the shards' owners in the ended record | Not built. Every controller holds those records in memory for the retention time, and a build can have 1,000 nodes. |
| Ask all nodes at every late `wait` | Not built. A paused node that never had the build would delay it by 2 s. |
| **Ask all live nodes unless this controller knows that they have confirmed** | Chosen. Every node has a session with every controller, and the order to end is idempotent. The knowledge is one entry in memory, and losing it costs one more round. |

The test loses the first order on each node, and stops or restarts the coordinator. Both cases failed before.
A client agent is not asked, since only a coordinator has its stream. The failure cut has frozen its commands before the write, and it kills them when it reconnects.

### Killing a build without nodes

That took 8 s, the time for which the cut waits for nodes to store it. A killed build now skips the wait if no node is registered or all are dead. A failed one still waits, because its nodes may be restarting and its cut is evidence.

## 11 of 13 threads

The fencing test suspended the node of `main`, paused the build, and once saw 11 threads. There were two separate things.

**The test was wrong.** The two workers on the node of `main` need no commit for their messages, so they finish first. I paused the same program repeatedly, without any fault,
until it had fewer than 13 threads. In 4 of 4 runs that was a complete stop of 11 threads, with `main` alone on its node. The workers now end only when the test lets them, and the assertions are the same.

**The product could omit threads too**, in two ways that I found by reading, and reproduced in unit tests:

- A parent's report uses the control link, and can overtake its event of the spawn. If the child's node has acknowledged the spawn and then falls silent, no report lists the child.
- A silent node may have spawned a thread on itself, which only its recovery reveals.

Later revisions took the thread table again only after a failover or with a late report. They now do so whenever it has a thread of an unreachable or lost shard that the stop lacks.
Holding each report until its spawn events have arrived would fix the first revision too. I rejected that, because it would make complete stops wait for the bulk link, and only partial ones need the events.

## Open: a partial stop just after a failover

`go run ./test/faults -seed 110 -network all -faults 30 -parallel 2 -faults-per-cluster 15` had three violations at a726ae5e, all in one build. It shared eight cores with five other clusters, at a load average near 185, and all links lost 2% of their packets.

The coordinator had changed 10 s before a pause. No node confirmed that stop in time, so revision 1 listed 11 threads as unconfirmed. It lacked thread 10, which had existed all along, in two inspections, 2 and 7 s after the request.
Revision 2, about 10 s after the request, was complete and had that thread. No thread was falsely shown as stopped, and the build's result was right, but it ended 8 s after the suite's deadline of two minutes.

The likely cause, which is not traced: a new coordinator learns the threads from their nodes, and the list of that thread's shard had not arrived. The shard had been reassigned twice since the failover.
A partial stop would then have to name the shards whose threads it does not know, or the thread table would have to survive a failover. The test is unchanged, and the run was not repeated.
