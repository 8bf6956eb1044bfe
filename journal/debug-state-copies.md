# Debugging during a Raft election

## Problem

With the Raft leader dead and another controller coordinating, the second pause of "pause, continue, pause" took 0.7 to 1.1 s. A resume was confirmed only once Raft had it,
and a session's requests run in order. Setting breakpoints waited twice: for the debug state and for its audit record.

The wait had a reason. If the coordinator fails right after it has confirmed a change, its successor must not undo that change.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Confirm at once, and let the client repeat its breakpoints after a failover | The successor would first send its stale breakpoints to the nodes, and the build would run past the new ones until the client had returned. |
| Confirm once the nodes have the change, and let the successor ask them | A coordinator and its nodes can be cut off together, so the successor may hear from none that has it. A stopped node gets no breakpoints before the resume either. |
| A faster election | A silent leader still needs a timeout, and a shorter one causes elections under load. |
| **A quorum register in the memory of the controllers** | It needs no leader, and tolerates the same partitions as Raft. |

The coordinator writes its whole debug state, with its term and a version, to a majority. A successor claims the register from a majority before it handles any event,
which fences its predecessor, and continues from the newer of that state and Raft's. It saves an adopted copy again before it shows a stop, because the copy may have reached only a minority.

Memory is weaker than a disk, in two ways:

- A controller that restarts forgets its copy. A claim therefore also waits, for up to 500 ms, for every controller that has not failed.
- If all controllers lose power, a change that only the register had is lost. The register is therefore used only once Raft has needed 25 ms, and Raft's write goes on.

The audit record of a breakpoint is now written beside the request, as that of a session's pause already was. Attaching, detaching, and the commands `allstop pause` and `allstop resume`
still return only once their audit record is on disk. Their effect does not wait. Since [K28](bugs/K28.md), only attaching needs a leader for that.

## Result

`TestDebuggerDoesNotWaitForAnElection` stops the leader with `SIGSTOP`. In one run the second pause took 30 ms and setting a breakpoint 51 ms. All other steps took under 15 ms.
