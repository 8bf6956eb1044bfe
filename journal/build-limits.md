# Refusing a build at its limits

## Problem

The limits of 500,000 live threads and of a 256 MiB log took 64 s and 15 s to refuse. The explanation was that a build has to reach
them. All runs below had three nodes and one controller on three cores of a busy host, and alternated.

## Threads

That explanation was wrong. A program that spawns 600,000 blocked threads passed the limit after 22 to 30 s. The refusal then failed
the child and not the caller, so the loop went on, with one round trip to the coordinator and one recorded failure for each spawn:
about 2,300 a second instead of 23,000. An endless loop was still spawning after 150 s.

The coordinator now refuses the lease, and the waiting `spawn_thread` fails.

| | Seconds until the build has failed |
|---|---|
| The child fails | 62.2, 69.2, 82.3 |
| The caller fails | 23.9, 24.6, 25.3 |

Of the latter, 21 to 23 s are the 500,000 permitted spawns. The count passed the limit by about 1,700 threads, which is less than one lease.

## The log

The build fails with the batch of lines that crosses the limit, 40 to 170 kB past it. The time is that of storing 256 MiB: each line goes
to two backups, to the coordinator and to the replicas of a segment. A profile of eight writers had 15 s of CPU in 8.3 s, with 27% in
system calls and 16% in `memmove`, so three cores cannot take much less than 5 s.

A lone writer also waits while its 2 MiB of unsaved lines are saved. A larger window was tried:

| Unsaved lines of a shard | One writer at a time, seconds | Eight writers, seconds |
|---|---|---|
| 2 MiB (kept) | 9.9, 10.1, 12.6 | 7.1, 8.9, 7.5 |
| 8 MiB | 8.0, 8.0, 7.7 | 9.0, 9.0, 12.7 |

It gains for one writer what it loses for eight, and quadruples what every shard may hold and resend.

## The texts of failures

`join_thread` always gets the whole text of a failure. For the build's error, the coordinator keeps the first 4 MiB of failures in full, and another 16 MiB of those that no join has collected.
Beyond that, it keeps only the first line of a failure that is longer than 1,000 bytes. After a coordinator failover, this shortening begins at 2 MiB for each shard.
