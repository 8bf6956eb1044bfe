# Build time: the order of commands, and which threads may move

Figures come from an otherwise idle virtual machine with 32 cores, unless noted. "Before" is b16269c. Variants ran
alternately. The cores' speed varied: `ninja` itself took 1.28 to 2.18 s for Lua.

## Problem

`allstop run` seemed to have 0.25 s of fixed cost beside `ninja`, and every command copies and verifies
all headers. Both guesses were mostly wrong. On an idle machine the fixed cost is about 0.1 s
(`examples/c`: 0.13 to 0.22 s against 0.05 to 0.07 s), and this work did not change it. A trace of Lua on the
busy machine showed 3 to 15 ms to prepare the inputs of a command that had a free slot.

The trace showed the real loss. The program spawns its largest files first, but commands asked for a CPU
slot once their inputs were ready, which is in random order. The fourth largest file started at 434 ms of
1,368, after the smallest ones. Slots that commands were about to take also counted as free, so threads
moved to them, went to the end of that queue, and could not move again.

## Order of commands

| Option | Result |
|---|---|
| Take the slot before the inputs | Not built: regenerating a lost input needs a slot, so one slot would deadlock. |
| Prepare inputs and grant slots by order of arrival at the node | Failed, in a trace on the busy machine. Go starts the last goroutine of a batch first, so the smallest files took the first slots, and the third largest moved and started at 1,088 ms of 1,403. |
| Rank a first command by thread id, and admit none while new threads have yet to run | Chosen. A rank survives a move. Later commands rank behind all others, so none starves, and a command leaves the order after 50 ms. |

Time as a multiple of `ninja`, on 8 cores with 4 nodes of 2 slots:

| | Before | After |
|---|---|---|
| Lua | 1.16; 1.21; 1.12; 1.29; 1.02; 0.93; 1.40; 0.97; 1.19 (median 1.16) | 1.10; 1.06; 1.11; 1.23; 1.01; 0.97; 1.05; 1.20; 0.89 (median 1.06) |
| zstd | 0.99; 1.21; 1.35 | 1.00; 1.06; 1.03 |

The ranges overlap. "After" also has the faster artifact transfers, and no longer waits for the removal of a
command's directory; neither was timed alone here. A job graph without long-first spawns did not change:
1.27; 1.20; 1.23 times its lower bound before, and 1.18; 1.31; 1.23 after.

## Threads that have printed

A thread that had printed could not move, because its next line could reach the coordinator before the
earlier ones. Ordering lines across shards at the coordinator would need new state that survives a failover.
Instead a thread may move once its lines are saved, which orders them for every later coordinator. Saves come
every 10 s, so a slot that stays free brings the next one forward. Early saves are 10 ms times the number of
segments apart, which adds at most about 850 segments in the first hour.

`bench makespan --nodes 24 --slots 1 --jobs 400 --depth 2 --time-percent 2 --print`, without a debugger:

| | Seconds | Multiple of the lower bound |
|---|---|---|
| Before | 4.72; 5.27; 5.25 | 1.78; 1.58; 1.82 |
| After | 3.98; 4.16; 3.87 | 1.21; 1.30; 1.25 |

Threads that have sent or received messages still cannot move.

## An attached debugger

With a false condition on every job, nine pairs differed from the build without a debugger by -5.4 to +1.7%
(three more were cut off by a timeout). The debugged build always ran second, on a
warm cluster, so a cost of about 2% could be hidden.

## What the job graph allows

The lower bound of `bench makespan` is not reachable without knowing durations. A simulation of its three graphs, with one global queue, nominal durations and no overhead, gave these multiples of it:

| Order of ready jobs | 800 jobs, 24 slots | 10,000 jobs, 300 slots |
|---|---|---|
| By spawn | 1.16; 1.15; 1.15 | 1.01; 1.00; 1.03 |
| Most joiners first | 1.15; 1.14; 1.10 | 1.00; 1.00; 1.03 |
| Longest chain of joiners first | 1.13; 1.14; 1.11 | 1.00; 1.00; 1.00 |
| Longest remaining time first, which needs the durations | 1.00; 1.00; 1.00 | 1.00; 1.00; 1.00 |

So about 0.15 of the measured 1.18 to 1.31 belongs to the small graph, and an order from the joins would gain at most 0.05. It was not built.

## Fair shares

See [fair-shares](fair-shares.md).
