# A build of 65,000 commands

## The benchmark

`bench large` generates 650 libraries of 99 compilations and a link each, and one last link. A compilation is a script with a command line of 2 KB, which reads 50 of 5,000 headers, a few of them far more often than the rest.
It then sleeps or computes for a log-normal time. The last output is a sum over every source and every use of a header, which the benchmark checks. The same files are built as a Ninja graph with `--remote` programs, and as a build program with a thread for each command.

## What saturates first

**On one host it is the process ids.** With 6,500 slots on 52 nodes and 32 cores, the Ninja build failed after 13 s, because a `fork` got `EAGAIN`, and the build program had not ended after 115 s.
The image has a `pid_max` of 32,768, and a command with its supervisor took about 20 ids, so that is the likely cause of both. The target has 27 commands on a machine, so this says nothing about it. **6,500 at once have not run.**

With 800 slots and `--command-ms 600`, whose bound is 62 s, neither form ended within its timeout of 165 and 150 s on 32 cores, and the runs were cut off before they printed anything. They used 4,700 and 3,400 s of CPU time in 195 s.
The cause is unknown: the host may have been saturated, since smaller runs cost the nodes 23 to 62 ms for a command. **No build of 65,000 commands has ended.** The largest with a checked sum had 6,001 as a Ninja graph and 2,001 as a build program, at 2.3 and 1.9 times their bounds on a busy host.

**The client's memory** was the edges that are ready and wait for a slot, which in such a graph are nearly all. The figures are from one run each with 500 slots, on a busy host, 25 to 45 s into the build.

| Version | Live heap without the ballast | Resident |
|---|---|---|
| Before | 456 MB | 1,088 MiB |
| A command is expanded when its job starts, and freed at its end | 325 MB | 849 MiB |

The rest is 2 KB of job state for each ready edge, the graph, and 700 bytes for each known path. Creating jobs only near their start would save 140 MB more, but the queue of an edge is chosen from its job, and a local edge must be seen at once.

**The client's CPU time** was 9 to 14 ms for an edge on the busy host, of which the scheduler's one goroutine has under 0.4 ms. A fifth to two fifths is the walk for new `.allstopignore` files before each job.
Jobs that start together share a walk, so it never takes more than one core, but it delays each job by up to two walks. Watching the directories instead was not built.
