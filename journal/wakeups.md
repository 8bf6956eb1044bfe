# Wake-ups: the cost of a mostly idle node

## Problem

The typical build on 300 node processes saturated a 32-core host, although each node handles only 67
messages a second. `perf` showed no hot function. It showed 800,000 context switches a second for about 100,000 frames, and
`runtime.sysmon` at 12% of all samples. A stop on a saturated host took 40 to 50 ms at the median.

## Roofline

A message needs five wake-ups: the sender's timer, the backup (log write), the sender (commit), the receiver, and the
sender again (delayed acknowledgement). At 20,000 messages a second that is 100,000. Every switch beyond those is the Go runtime's.

A Go process that is idle parks its monitor thread. The first system call after a wake-up unparks it, and it then polls every 20 µs
until the process is idle again. Each goroutine that becomes ready also wakes a second thread to look for work.

## Options

300 nodes on one host, which other jobs were loading; one run each, so only the switch counts are reliable.

| Variant | Node CPU, cores | Switches a second |
|---|---|---|
| Baseline, 2 Go processors | saturated | 1,108,000 |
| 1 Go processor | 25.9 | 728,000 |
| 1 Go processor, raw socket calls | 14.3 | 191,000 |

The first two rows overstate both figures by the time that reading 300 processes' counters took.

On a machine that ran nothing else, with 2 Go processors, three alternating runs of `bench storms --storms 100`, raw socket calls together
with answered heartbeats:

| | 9aba816 | With both |
|---|---|---|
| Switches a second, whole machine | 586,000–646,000 | 319,000–350,000 |
| Stop p50, ms | 30.9, 31.1, 40.3 | 20.8, 21.8, 21.8 |
| Stop p99, ms | 51.8, 68.9, 87.5 | 29.6, 29.9, 34.3 |
| Message delivery p99, ms | 20, 21, 1,713 | 8, 9, 9 |

**Raw socket calls** are kept: a non-blocking `recvfrom` or `sendto` does not need the scheduler to know. The
monitor thread may now sleep until the process's next timer, so nothing may rely on it to preempt a
goroutine promptly. Threads yield by themselves every millisecond.

**One Go processor** is not kept, although it is cheaper. With one, the network is polled only when no goroutine is runnable or when the monitor
thread gets to it, so a busy Starlark thread would hold up a stop directive. On 300 one-core machines one short run of each gave a stop p50 of 58 ms with one
and 70 ms with two, but the second run had visibly worse steal time, so that shows nothing.

**Heartbeats.** Each controller sent all nodes a heartbeat in one burst every 250 ms. On machines whose virtual
interface takes about 35 µs a packet, a burst of 300 and its acknowledgements occupies it for about 20 ms, and any stop that meets one waits. Idle controllers
passed 2,600 packets a second each way. Now the controller answers each node's heartbeat, which spreads the packets and
lets the answer carry TCP's acknowledgement, and the interval is 400 ms. Its gain was not measured apart from the raw calls.

**After routers and health checks.** An idle node used 6.3 ms of CPU time a second, against 2.0 at 575ed13. Each timer costs about 0.25 ms here, and every link to a router or backup had its own tick, in a random phase.
Aligning those ticks left 5.2 ms (b67f30e). The rest is the ticks themselves and two health checks a second. Arming a tick only while a request is unanswered was not tried.
