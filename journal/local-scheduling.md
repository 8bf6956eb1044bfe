# One session for a local cluster

## The problem

After the routers replaced direct links, a stop on 300 local nodes took 42 ms at the median instead of 23, and the p99 of delivery rose from 18 to 82 ms.
On real machines one build's stop had not changed.

The first guess was the controllers' packet budget, which did delay a lone build's broadcasts. Lifting it for a lone build (32df8aa) left these figures where they were.
The second guess was the CPU time of the routers. But `perf` showed that all processes together used as much as before, and that the host was 15% idle.

`/proc/PID/task/*/schedstat` had the answer. With 75 nodes on 8 cores:

| | CPU time, cores | Time in the run queue, threads |
|---|---|---|
| 75 nodes | 3.9 | 9.6 |
| 3 controllers | 0.9 | 7.6 |

Each member was started with `setsid`. Linux makes each session an autogroup, and divides the CPUs equally among those. A controller that routes needs six times the CPU time of a
node, so it was always over its share. For the same reason nice 10 kept a compiler out of the way only of its own agent.

## Options

`bench storms --nodes 75 --threads 1000 --rate 5000 --storm-threads 50 --compilers 4 --storms 60` on 8 cores of a shared host, two alternating runs, in milliseconds:

| | Stop p50 | Delivery p50 / p99 |
|---|---|---|
| 575ed13 | 9.7, 9.8 | 1 / 7, 1 / 6 |
| Routers, a session for each member | 14.4, 14.4 | 4 / 20, 3 / 16 |
| Routers, one session | 9.0, 8.9 | 1 / 3, 1 / 3 |

A process can only inherit a session, so a launcher now starts the members. That costs one more process start for each cluster, about 20 ms.

- Staying in the caller's session needs no launcher. But commands at nice 10 would then starve beside anything else in that terminal or CI job.
- Writing a nice value to `/proc/PID/autogroup` is limited to ten writes a second without privilege, and does nothing about the compilers.

A member that is restarted later has another session. 575ed13 would also have gained from this change, so the comparison is of the two products, not of their message paths.

## Details beyond the manual

**What stays on the client.** and what ends sooner there: small rebuilds, archives of new objects, and chains of commands that each take under 0.1 s. `--explain` gives the reason for each edge.
   A small rebuild of only compilers, linkers and archivers does not contact the pool, so no debugger can attach to it, unless you pass `--json`, `--detach` or `--label`.
