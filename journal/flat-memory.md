# Flat memory, and who pays for it

## Problem

At 575ed13 a thread's history was one byte slice, results were never freed, and any thread that allocated while the heap was
full failed, whoever had filled it. A long thread killed its node, and then each node that recovered it.

All figures are single runs through `allstop run`, on one shared 32-core host at a load average of 50 to 200, so times are rough.
Each agent had `GOMAXPROCS=2` and its own memory cgroup of 1 GiB, unless stated. Memory is the largest peak resident size of any agent. The
garbage collector lets that reach half of the cgroup, so 520 MiB does not mean that much live data.

| Input | 575ed13 | Now | Change that did it |
|---|---|---|---|
| `main` receives 2 million messages of 1 KB | Four of five agents killed | 39 s, 246 MiB | Tiered logs |
| The same, and its node is killed after 1.5 million | Not run | Ends 24 s later, 249 MiB | Tiered logs |
| 10,000 joined results of 100 KB | 8,242 MiB without a cgroup, 27 s | 301 MiB, 34 s | Tiered logs |
| One thread runs 800 commands that print 500 KB | Two of three agents killed | 139 MiB | Tiered logs |
| 800 threads on one node each keep such output | Agent killed, then a hang | Limit error; another build's 10 MB threads run on | Census |
| 400,000 blocked threads on four nodes | Three agents killed | Limit error after 4 s, 514 MiB | Census |
| An 800 MB thread in a cgroup of 600 MB | Three of four agents killed, then a hang | That thread fails after 0.4 s, 281 MiB | Census, and reading the agent's own cgroup |
| 500 builds of one workspace of 10,000 files; after a restart | 1,083 MiB; 733 MiB | 107 MiB; 53 MiB | Pins as shared sets of builds |
| 400 queued commands share a 20 MB input, on disks of 500 MB | Disk full | 11 s | Copying inputs after the slot |
| One of four disks is full | 10 of 10 builds fail | 10 of 10 succeed | [Impairment](impaired-nodes.md) |
| `wait_any_thread` over a dict of 4,000; of 40,000 | 1.1 s; 106 s | 0.3 s; 1.7 s | Sending only the changes |

The pins and `wait_any_thread` ran without cgroups, and the figures for pins are present sizes, not peaks. Over a list, the loop of 40,000 takes
4.2 s: both `list.remove` and the comparison with the previous list are linear, at a few nanoseconds for each element.

## Histories and results

Replay needs a thread's whole history, and any thread may join another at any time. So neither can be freed; they must move.

| Option | Verdict |
|---|---|
| Snapshots of a thread's stack, which would end its history | Not built. It needs a fork of Starlark, which [execution-model](execution-model.md) rejects. |
| Freeing a result with its last handle | Not built. Handles travel in messages and histories, so that is a distributed garbage collector. |
| A local file | Not built. The shard's image, which backups hold and recovery loads, would still have every byte. |
| **Synced artifacts** | Chosen. The store already replicates, repairs and expires them, and the image holds only references. |

The cost is disk space for the retention time, and a thread that waits when it writes faster than two disks sync.

## The census

Go cannot say which goroutine keeps an object alive. Counting at every allocation would tax all builds for a rare event, and
would not see what becomes garbage. So nothing is measured until the live heap passes its limit. The node then suspends all threads, traverses their values, and takes
from the largest build.

## What a second set of inputs found

The inputs above passed. Of about twenty others of the same kinds, each run beside a build that allocates 10 MB every 50 ms, these did not:

| Input, on four nodes unless stated | With the changes above | Cause | Further change | Then |
|---|---|---|---|---|
| 200 threads read one 60 MB artifact | Two agents killed | All read at once, inside a builtin, where no census looks | Reservations | 8 s, 433 MiB |
| 600 threads join one 15 MB result | One to three agents killed | The same | Reservations | 88 s, 562 MiB |
| 200 threads each return 15 MB | Limit error; once the neighbor failed too | Time slices advance all threads together, so all hold their values at once | Reservations | 101 s, 571 MiB |
| 10,000 collected failures of 60 KB | Limit error; controller at 652 MiB | Shards and the coordinator kept every text for the build's error | Abbreviation past a few MiB | Success, 189 MiB; controller 67 MiB |
| A failure passes through 5,000 joins | Limit error after 75 s; controller at 1,055 MiB | Each joiner quoted and indented the whole text | At most eight quoted joins | The cause after 5 s; controller 53 MiB |
| 60 builds each read 60 MB at once, on three nodes | All agents killed | Each build may always have one reservation | One semaphore for the node's reads; no copy into the string | Success, 231 MiB |
| Two commands of 480 MiB on a node with two slots | The kernel killed 10 of 16 | The shares added up to the whole node | A quarter is kept for the agent | The limit is 384 MiB, and commands of 360 MiB all succeed |
| 40 builds each send 30 MB at full speed, on three nodes | 26 and 28 fail | Buffers of 16 MiB for each shard, and their copies in its event log | Buffers divide an eighth of the heap | 4 fail; none with 2 GiB |

The two changes to failures were measured together, so the gain of each alone is not known. Nor is that of the semaphore without the saved copy.

**Reservations.** A thread reserves memory before it loads or creates a large value, and waits in order while its build's budget is full.
Two simpler designs were dropped on paper. Longer time slices for such threads do not help, because they also wait for their event log
while they hold the value. Making every woken thread wait would let two busy threads slow all others a hundredfold. The budget is for each build, because a
stopped build keeps its reservations. A reservation expires after 100 time slices, so an endless loop starves nobody.

**The estimate for values that no census finds**, such as the list of a `for` loop, was all that a thread had allocated since the last census. That
blamed the oldest busy thread: the neighbor failed. It is now the most that a thread has allocated between two calls of builtins.

**A reused slice leaked.** The test of many joiners failed in about half of its runs on a busy host, with 8 MB charged and 150 MB live. The guess was the event log's buffer.
A heap profile showed histories instead: a shard reused its list of started threads without clearing it, and so kept every thread of its largest batch of spawns.

**The 40 flooding builds** had 80 MB in the queues of links, 75 MB in the buffers of event logs and 45 MB in backups, none of which is charged to a build.
Waiting for those buffers to drain before the census left 8 to 10 failures in three runs. Shrinking a log's buffer at 3 times its content, not 8, left 16 and 20, on a busier host.

The cause was that only the message window bounded a shard's unacknowledged messages, and it is the same 4 MiB for any number of builds. It cannot shrink, since a program
may rely on it not to deadlock. But a receiver's shard acknowledges without its thread, so waiting for that is safe. Single runs on three nodes with a heap limit of 341 MiB, all on three cores of a busy host:

| Change, each added to those above | Builds | Failed | Peak live heap, MiB | Time, s |
|---|---|---|---|---|
| None | 40 | 11 | 422 | 35 |
| Messages count towards a shard's outbox | 40 | 0 | 372 | 42 |
| Buffers divide a sixteenth of the heap, down to 512 KiB | 40 | 0 | 274 | 38 |
| The same | 40 whose receivers first sleep 15 s | 14 | 421 | 37 |
| A census waits while the heap drains | 40 whose receivers first sleep 15 s | 0 | 404 | 46 |
| The same | 100 | 0 | 385 | 119 |

Full mailboxes can still exceed a heap. Each such build held 7 to 8 MB, so a neighbor with 10 MB of variables was the largest, and failed first. The census now
treats the builds that hold mostly pending data as one party, and takes from them if they outweigh the rest.

## What still grows

- An ended thread keeps its entries in several maps. After 1.5 million, agents had 156 to 225 MiB and the controller 104 MiB.
- Messages that nobody has received stay in memory, up to a window for each sender. 500 senders with 3 MB each give a limit error.
- The store keeps an index entry for each artifact, which no build is charged for: 275 MiB at the peak for 200,000.
- Each build writes its own pins. The 500 builds took about 1 MB each on every node's disk, until their retention time ends.

## The rules as they are today

| What a build holds | Memory |
|---|---|
| Variables of its threads, and its globals | Their size |
| A thread that has not ended | About 12 KiB, and its arguments |
| A thread that has ended | Up to about 100 bytes |
| Messages that have not been received | About twice their size |
| Results, and the history of each thread's calls | At most about 16 MiB for each shard, and less on a node with many builds. The rest is in the artifact store. |

Threads of one build take turns with large values, so that they do not all hold one at once. A value is large if it is an artifact or a result of 16 KiB or more that the thread reads,
or a new value of 2 MiB or more. The thread waits while the large values that other threads are working on add up to a sixteenth of the heap limit.
A turn ends when its thread blocks, or after about 100 ms of computation.

When the heap passes the limit, the node measures each build and selects the one that holds most. If threads that each hold 4 MiB or more account for half of that
build's memory, the largest of them fail. Otherwise the build fails. The error gives the size and the limit, and the other builds carry on.

Builds that pass data at full speed only slow each other down, because a shard's threads wait while its share of the node's buffers is full. If builds that hold mostly unreceived
messages make up most of a full heap, the node first lets their buffers drain, and then selects only among them.

## Details beyond the manual

**The size of handles.** The handles of a value have a separate limit of 16 MiB, in which equal outputs of different commands take 69 bytes each.

**What a build holds.** A build holds the variables and temporary values of its threads, with the unused capacity of their collections, about 12 KiB for each live thread, and twice the size of its unreceived messages. Results and histories move to disk.
