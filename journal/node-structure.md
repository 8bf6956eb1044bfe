# The structure of the node

## The problem

Two types did nearly everything on a node. `build` had 69 methods and `thread` 92, spread over more than 20 files and guarded by one mutex.
Any method could reach any field, so no rule could be tested without a cluster. Two mechanisms hid the flow of control:

- **`unlock()` did work.** Before it released the mutex, it delivered the batches between local shards, began spills, woke throttled threads, reported
  empty shards, armed the tick timer and advanced the stop. No call site showed which of these it caused.
- **`shard` called back into `node`** through an interface of eight methods. A `send_message` went from the node into the shard, and back for the log, for the flush and for each wakeup.

## What it is now

| Part | Owns | Sees of the rest |
|---|---|---|
| `gate.Gate` | Phases, the freeze, when to report | `gate.Host`, a freezer, the clock and the scheduler |
| `scheduler.Scheduler` | Goroutines, permits, the counts that a stop waits for | Two functions for each task |
| `executor.Executor` | Inputs, CPU slots, processes, outputs, regeneration | `executor.Host`; it has locks of its own |
| `shardSet`, `shardHost` | The shard table, event logs, routing | `shardServices` and `hostedThread`; no pointer to the build |
| `thread` | Attempts, waits, interruptions and the end of one thread | The parts above |
| `threadRun` | The builtins and replay, for one run of the interpreter | It embeds its thread |
| `coordinatorLink` | The session, and what a new coordinator must be sent again | Nothing |
| `heaplimit.Enforcer`, `health.Monitor` | The node's heap; its disk, memory and network | `heaplimit.Build`; the artifact store |

A shard method that changes state returns `Effects`, and `shardHost.applyEffects` carries them out. A builtin's effect so goes into the shard once and comes back once.
The gate advances at its own events (directive, deadline, confirmed freeze), and when the host calls `AdvanceStop`: a thread yields or parks, a shard commits, or an assignment arrives.

## Options

The rejected options were reasoned about and not built, unless a commit is named.

| Question | Option | Verdict |
|---|---|---|
| What replaces `unlock()`? | One goroutine for each build, signalled after every change | It adds a goroutine switch to every message and stop, and still hides what causes what. |
| | A `flush()` before each unlock | The same thing under another name. |
| | Effects at the call that causes them | **Chosen.** Go lets a caller discard a result, so the compiler does not catch a forgotten `applyEffects`. |
| Are log records effects too? | Return them | A record must be encoded before it is applied, since applying changes it. Returning it needs a second buffer and a copy of every message. |
| | Give the shard one function that appends | **Chosen.** It is the only call that leaves the shard. |
| A lock for each part? | Yes | The check of the gate and the effect of a builtin must be one critical section, or the cut is not consistent. Only the executor got its own. |
| Typed ids | Types in the generated code | It needs a rewriting step after `buf generate`. |
| | Convert at the boundary | **Chosen.** Maps and signatures in `node` and `shard` are typed; the price is a conversion wherever a message is read or built. |
| Injected runner | Interfaces in front of package `command` (0056b2a) | **Removed again.** The simulation replaces the clock, the network and the platform below `command`, and so runs more real code. Nothing faked the interfaces, and new features had to assert their way through them. |

Batches between two shards of one node are now delivered at once, without a queue. The receiver may answer at once and so change the sender. `applyEffects` therefore sends batches last,
and a batch has its own slice of envelopes instead of a view of the outbox.

## Size: a miss

The aim was a smaller node. The package is smaller, but the code as a whole grew. Lines without tests, before any new feature:

| | `node` | Its new subpackages | Both | `shard` | Methods of `build` |
|---|---|---|---|---|---|
| Before (5463980) | 4,991 | 0 | 4,991 | 2,026 | 69 |
| After (e66c63d) | 3,527 | 1,981 | 5,508 | 2,108 | 26 |

The 1,464 lines that left `node` were moved, not deleted. The subpackages are `executor` (653), `gate` (382), `scheduler` (296), `health` (267), `heaplimit` (236) and `buildclock` (147).
Of the 599 lines of growth, 253 are code, and the rest are comments, imports and blank lines. Removing the runner interfaces later took about 60 lines off again.
A further step split `thread` into 44 methods for its life and 43 of `threadRun`.

These were really deleted, but constructors, interfaces and accessors cost more:

- the node's own count of committed records, which repeated the shard's;
- two of the three ways to keep and wake a list of waiting threads, and the separate path of `join_thread`, which is now a wait set with one member;
- two copies of "send this request again to a new coordinator", for leases and hit counts;
- the queue of local batches, a 20 ms poll before a move to a larger node, and `listRelays`.

I had guessed that a type with 69 methods hid much duplication. It hid little. The node is large because it has many rules.

## Speed

18ce73f against e66c63d, alternating, on local clusters of 4 nodes. The 32 cores were shared, at a load average of about 140, so only a large change would show. Medians, with the range.

| `go run ./bench` | Runs | Before | After |
|---|---|---|---|
| `messages --threads 400 --rounds 128`: thousands a second | 9 | 155 (101 to 192) | 154 (102 to 191) |
| The nodes' CPU seconds | | 10.8 (8.3 to 12.6) | 10.3 (8.2 to 12.4) |
| `spawns --threads 1000 --ended 60000`: thousands a second | 9 | 38.9 (20.2 to 54.0) | 38.5 (27.9 to 55.1) |
| The nodes' CPU seconds | | 6.0 (5.4 to 6.8) | 6.3 (5.3 to 7.3) |
| `storms --threads 600 --rate 3000 --storms 40`: p50 of first hit to `stopped`, ms | 5 | 6.3 (5.6 to 9.2) | 6.5 (5.9 to 10.9) |
| p50 of continue to `stopped`, ms | | 9.2 (9.1 to 18.0) | 11.8 (7.9 to 17.9) |
| p50 of a step, ms | | 3.1 (2.5 to 5.7) | 2.9 (2.4 to 6.2) |

The ranges overlap in every row. A first single pair of runs had shown 20% fewer messages and spawns, which did not repeat.

## An old fault that the work exposed

After the split, `TestEachBuildIsChargedForItsOwnMemory` failed in 2 of 8 runs, and the old code in none of 8. I took it for a regression. With three copies of the test at once, the old code failed 4 of 18 runs in the same way:
a small thread of an innocent build was failed. No census finds the memory of a build that has just ended, so until that was collected, the largest remaining charge was blamed.

| Change, three copies at once | Innocent build failed | Node above 300 MiB |
|---|---|---|
| Old code | 4 of 18 | 0 of 18 |
| The census waits, with all threads suspended, until ended builds are collected | 0 of 18 | 1 of 18 |
| No wait; while an ended build is uncollected, the others fail only if their own charges exceed the limit | 0 of 18 | 4 of 18 |
| Also close the shards of a suspended build (in use) | 0 of 24 | 0 of 24 |

The second column had a cause of its own. Suspension stopped a build's threads, but its mailboxes kept filling from other nodes, even after it had been failed. A weak pointer tells when an ended build has been collected.

## Words

A **slot** is a CPU slot of a command; the right to interpret Starlark is a **permit**. The encoded state of a shard is an **image**, which leaves **snapshot** for the state of a stop, and for Raft's own.
Nothing is a relay any more: a **router** passes frames and a **tunnel** carries streams, both in a controller.
