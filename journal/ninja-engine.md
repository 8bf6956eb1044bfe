# The client as Ninja

## Problem

At 0962a31, `allstop ninja` had its own rule for what is out of date (content, from `.allstop/state`), planned in Starlark, and exported to Ninja's logs afterwards.
About 40 reproduced inputs gave another result than `ninja`, with exit code 0. Those that concern this entry: a failed build left `.ninja_log` wrong, the hashes of log version 5
went into logs of version 7, each tool rebuilt what the other had built, and a cold build without a pool took 1.6 times as long.

## Decision

The client follows Ninja's rule, schedules, prints and logs. An `Executor` only runs commands. Without a pool that is `os.StartProcess`, and no cluster exists.
The facts come from Ninja's source (1.11.1, 1.13.1) and from the binaries 1.11.1, 1.12.1 and 1.13.2.

| Question | Options | Choice |
|---|---|---|
| Capacity | One number for the executor; two queues in the engine | Two queues. With one number, local jobs wait inside the executor: they fill the capacity that the pool needs, and start after a failure. The first interface lasted five minutes. |
| Dependents of an output that is still on a node | The executor holds them; the engine counts producers twice, as released and as finished | The latter. A local job then gets its start time, its response file and the console only when it really starts. |
| Order of ready edges | By estimated critical path; Ninja's | Ninja's without a pool, because a manifest with a missing dependency often works only in that order. The critical path with a pool. |
| Time in the log | Always the start of the command, as in 1.12; that of the log's version | That of the version. With start times in a log of version 5, Ninja 1.11 would rerun every edge that rewrites its own input. The edit that 1.11 hides is caught from the state. |
| A second process in the directory | Refuse, as before; no lock, as Ninja; wait | Wait. Refusing breaks `wait` followed at once by a build. A descendant of the holder does not wait, because commands call `ninja` in their own directory. Before each append the log's status is compared, and a changed log is read again. |
| `-t restat` and `-t recompact` | The installed Ninja; our own | Our own. CMake and Meson call them in every regeneration, and a Ninja of another version would discard the log. |
| Finding the installed Ninja | Compare with our executable; also pass the tried programs in a variable | Both. The comparison misses copies and wrapper scripts, which would call each other for ever. |

## Further reasons, without observing local commands

**Altered outputs.** Running an edge again destroys the alteration, which Ninja would keep. So only files that the edge has created in the build directory are watched. A status alone
would rebuild after `touch` or `cp -a`, so a changed status is checked against an XXH64 of the content.

A later edge may alter an earlier output (`strip`), which must not count. Three rules were considered:

1. Accept every change during a build. This keeps an output that the user overwrote meanwhile.
2. Accept it if a job ran at that time that names or needs the file. This was landed first, and failed the test in which the user overwrites an output while its consumer runs.
3. As 2, but a direct consumer that does not name the file gets one repair. That runs the consumer again, and a repeated change is accepted. Such a consumer is out of date for ever under Ninja 1.12 anyway.
   An order-only consumer is accepted at once, because a repair would not run it again and would lose its change.

**Paths that the pool has observed.** Outputs of other edges are left out: Meson's links read a shared library but depend on its symbol file, and the comparison of library interfaces is gone.
The price is that an edge with neither a depfile nor a declaration misses a change of a generated file, as under Ninja.
A missed directory counts only once it holds a file with the name of one that was used, because builds create most directories of their include paths later.
A small rebuild runs on the client, and at first forgot these paths. It now keeps watching them.

**Shadowing headers for local compilations.** The first version recorded each header under each earlier include directory. On 110,000 edges with 30 headers and 10 directories, that was 100 s of the client's 241 s
of CPU time. Recording only the directories, and listing one when its change time has passed the run, takes 7 s of 83 s.

## Speed

| Step | Effect, on 110,000 edges |
|---|---|
| A snapshot of every examined status, written after each successful build | No change: the manifest and logs are not read. 0.12 s, against about 1.7 s for Ninja |
| Logs read beside the manifest; commands hashed and tables consulted in parallel | One edit: the main goroutine's CPU time fell from 2.2 to 1.2 s, on a loaded host |
| `fstatat` from a descriptor for each thread or directory, or `statx` with a small mask | None: 0.64 to 0.81 s of CPU time for 217,800 files in every variant. Not used. |

An unchanged build must examine 221,000 files at about 3 µs each, or 0.08 s on eight cores, so 0.1 s is missed at that size. Only a daemon that watches the files would avoid this.

Three alternating runs of fd4cbed, on eight cores of an otherwise idle AMD EPYC machine, with Ninja 1.11.1. The columns are seconds, and give each run's median:

| Project | Build | `ninja` | `allstop ninja` |
|---|---|---|---|
| libgit2 | Cold | 16.1, 15.7, 15.2 | 15.7, 16.9, 16.3 |
| | No change | 0.032, 0.031, 0.028 | 0.018, 0.017, 0.020 |
| | One edit | 0.51, 0.48, 0.51 | 0.54, 0.49, 0.51 |
| 30,000 edges | Cold | 12.6, 11.7, 11.5 | 10.7, 9.8, 9.9 |
| | No change | 0.53, 0.43, 0.46 | 0.049, 0.044, 0.043 |
| | One edit | 0.48, 0.43, 0.45 | 0.33, 0.31, 0.31 |
| 110,000 edges | Cold | 45.7, 39.2, 44.1 | 36.8, 33.0, 34.2 |
| | No change | 1.67, 1.58, 1.73 | 0.120, 0.123, 0.117 |
| | One edit | 1.72, 1.60, 1.74 | 0.99, 0.94, 0.87 |

## Ninja's own tests

`misc/output_test.py` of Ninja's main branch passes 23 of 25 with 1.13.2 installed, against none before. One failure is `-t compdb-targets`, whose output 1.13.2 gives differently.
The other needs directory inputs, which no release has.

A test of 1.13.1 expects two parallel commands to end in the order of their starts. It failed 6 of 12 times, and 1 of 12 with Ninja, because each job's goroutine started its process
whenever it was scheduled. Processes now start in the order of their jobs, and it fails 3 of 24 times, at a load average of 110. That change is later than the table above.
At such loads, 10,000 short edges then took 0.76 and 0.83 times as long as with Ninja.

## Migration of format version 1

Its export to Ninja's logs cannot be trusted in either direction. The migration therefore decides each edge by the old rule. It logs an up-to-date edge afresh, with the hash of the log's version,
and writes a line with the hash 0 for any other, which makes both tools run it. The old file is replaced last.
