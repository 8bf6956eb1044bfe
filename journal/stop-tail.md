# The tail of a stop inside a node

## Problem

I had put the tail on real machines down to their hypervisors. That was partly wrong. A stop of 300 nodes waits for the slowest, so its median is one node's
p99.8, and its p99 is one node's p99.997. That can be measured on few machines. All figures here are from 48 one-core machines with the Pool's load on each, and a
controller that was temporarily changed to log the delay of every report. Variants ran **at the same time** on different machines, and then swapped machines.

A real-time process on each machine logged when it woke late. Stalls above 10 ms came every 2 s, but above 40 ms only 4 times in 2,600 machine-seconds. Of 428 reports
that took more than 45 ms, only 36 lay mostly in such a stall. In the others the node needed up to 120 ms to park its threads.

## Cause

A closing gate gives each woken thread a last turn. Those threads queued for the node's one interpreter slot behind the threads of 19 other builds, one at a time.

## Options

The delay of a report, p99 / p99.7 ms, in two runs:

| Variant | First run | Second run | Kept |
|---|---|---|---|
| Two Go processors | 38 / 59 | 38 / 48 | |
| One Go processor | 41 / 63 | 45 / 67 | No |
| Two, and a stopping build bypasses the node's queue | 29 / 38 | 26 / 32 | **Yes** |
| One, with the bypass | 29 / 41 | 32 / 43 | No |

One processor had looked better in two earlier runs without a swap (p99.7 inside the node 16–24 ms against 25–75), and uses about a tenth less CPU. It
would need its own way to poll the network between time slices, and with the bypass it gains nothing.

With the bypass, over four rotations and 46,000 reports each, p99 / p99.7 / p99.97 ms:

| Variant | |
|---|---|
| Unchanged | 35 / 47 / 77 |
| A scheduler slice of 100 µs for the agent | 35 / 47 / 78 |
| That, and a heap floor of 64 MB, so fewer collections | 35 / 46 / 75 |
| That slice, and nice −5 | 35 / 48 / 89 |

None is kept. I had expected the collector to matter, since a cycle takes 20 to 55 ms on such a node. Of the remaining 47 ms, 38 are outside the agent.

## Split storms

45 of 1,000 storms had split on Fleet, for a cause that I had not found. The interpreter polls every 500 instructions and counted a sleep towards the time
slice, so a thread whose poll fell between its wake-up and its breakpoint yielded at once, and had had its turn. A thread now keeps its turn through that first
yield, and a stall of the process counts as one tick of the 50 ms drain.

The benchmark had hidden this on Host: it counted only splits of the first of two breakpoint lines, and reported none. At 14f93df, 300 storms took 622 to 624 epochs; they now take 600.

## Smaller changes

- A node whose clock is past the coalescing window, and which runs no thread, reports from the goroutine that read the directive. The last node's own time on
  Host fell from 1.6 to 0.1 ms at the median, and the last report came no sooner, because another node was then last.
- 400 threads of a node in `write_artifact` at once each held a thread of the operating system, and a stop waited for all: 34,070 of 40,000 threads were unconfirmed
  in one stop. Now four write at a time and the others wait at a safe point. The same run then had no incomplete stop (one run each, on a loaded machine).
