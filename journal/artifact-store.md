# The artifact store

All figures: one process, loopback TLS, one ext4 disk, a 32-core virtual machine shared with other
work (load average 10 to 170). Variants ran alternately, three times each. Only large differences
exceed that noise, and nothing here was measured on a real network.

## Problem

A synced artifact must survive any one crash, no sync or fetch may wait for one bad node or link, and
nothing may need a catalogue. The target is half the limit set by hashing, disk and network.

## Decisions by reasoning, not measured against an alternative

- **One idempotent call, `Persist`, serves sync, upload, reuse and repair.** It carries content of up to
  1 MiB; otherwise the receiver fetches. Pulling gives replication the fetch's relay, resumption and merging.
- **Repair is stateless** (replaced in the third version). Each holder sends `Persist` to the three rendezvous nodes whenever their
  incarnations differ from those it last confirmed. That costs up to nine small background calls for an
  artifact, and needs no leader among holders, whose death would be one more case.
- **The producer's copy counts towards a sync**, so one transfer is on the critical path. It cost a fourth copy until the third version.
- **Between nodes only the reader hashes.** Its bytes go to a temporary file. After a mismatch it asks
  again with `verify_first`, which makes the source find and discard its copy. Reads for clients always
  set `verify_first`.
- **Pins are one append-only file for each build**: one `fsync` covers a batch, and expiry is one unlink.
- **The object directory is flat**: a batch needs one directory `fsync` instead of up to 256.
- **A manifest is checked at submission** (`CheckWorkspace`). A client writes its own manifest, and could
  otherwise list another user's digests. The check took 2 ms for 3 files and 84 ms for 30,000.

## Flushing a large upload

The first version uploaded 30,000 new files of 4 KB to eight nodes in 13.3 s. In a profile of 6,000
files, `fsync` had 29% of the CPU time and `rename` 17%. Milliseconds for 6,000 new files:

| Variant | Runs | Baseline in the same series |
|---|---|---|
| `syncfs` for batches of 32 or more | 2,167; 2,136; 1,588 | 2,538; 2,948; 2,453 |
| `syncfs`, then `fsync` of each file | 2,153; 4,093; 3,007 | the same |
| Temporary files in the object directory | 1,915; 2,373; 2,788 | 4,460; 2,423; 2,527 |
| That, with `syncfs` | 1,324; 1,474; 2,433 | the same |

`syncfs` alone was faster in all six pairs, by 13 to 38%, and was still rejected. It reports write errors
only since Linux 5.8, and an error that another caller has already seen is not reported on a descriptor
opened later, so a sync could confirm a file that is not on disk. It also waits for every compiler's
dirty output. It is in commit 8ce32c4. The store runs up to 64 `fsync` calls at once, which share journal commits.

The guess that renames across directories, which take a lock of the whole file system, were the
bottleneck was not confirmed: renaming within one directory gave no consistent gain.

## Large transfers

Milliseconds for 300 MB, at a load average of about 160:

| Variant | Sync | Fetch |
|---|---|---|
| Baseline | 1,650; 844; 750 | 658; 674; 1,193 |
| Hash and write each chunk concurrently | 1,739; 960; 994 | 588; 960; 481 |
| Start writeback every 8 MiB with `sync_file_range` | 731; 1,599; 638 | 542; 1,017; 513 |

Neither is distinguishable from noise, so neither is in the code. Both deserve a run on a quiet machine.

## Chunk size

A chunk of 256 KiB takes a 1 MiB buffer from gRPC's pool, which was suspected of slowing small fetches.
Sizes that fit the pool's tiers did not help. Fetch, in milliseconds:

| Chunk | 4 KB | 300 KB | 300 MB |
|---|---|---|---|
| 32 KiB less 64 bytes | 1.03; 2.15; 0.63 | 2.43; 2.75; 2.05 | 805; 746; 821 |
| 256 KiB | 0.95; 0.65; 0.65 | 2.77; 2.31; 2.20 | 663; 600; 661 |
| 1 MiB less 64 bytes | 0.73; 0.98; 0.62 | 2.38; 2.67; 2.41 | 588; 552; 602 |

1 MiB gains about 10% on the largest size. 256 KiB stays, because a source counts as silent if one
chunk takes a second, and 1 MiB would need four times the bandwidth to avoid that.

## 300 readers

For 6.4 MB, the redirect tree took 1,205; 1,662; 1,682 ms, and every reader fetching from the producer
(`fanOut = 1000`) took 1,214; 689; 2,321 ms. Loopback has no link of the producer to saturate, so this
shows only that the tree costs little. It stays for the arithmetic: the producer sends 3 copies instead
of 300, which at 1 Gbit/s is 0.15 s instead of 15 s.

## Against the target

With the medians of the runs in `docs/artifacts.md`, and the slowest single step as the limit:

| | 4 KB | 300 KB | 300 MB |
|---|---|---|---|
| Sync | 53% | 61% | 90% (49% against bare TLS; the disk's limit varied fourfold) |
| Fetch | 11% | 20% | 76% against bare TLS |

Small fetches miss the target. The cause of their fixed cost of about 0.6 ms was not profiled; the
candidates are the goroutine switches of a gRPC stream, and creating, pinning and renaming the file.

## Second version, on an otherwise idle machine

32 virtual cores, eight node processes on one ext4 disk, `bench artifacts --nodes 8 --readers 8 --count 100`.
Milliseconds, alternately before (b16269c) and after (a06f7cd). The limit is the slower of hashing and one write with `fsync`.

| | Before | After | Limit |
|---|---|---|---|
| `read_artifact`, 4 KB | 0.87; 0.95; 0.90 | 0.82; 0.89; 0.89 | 0.003 |
| `read_artifact`, 300 KB | 9.9; 9.3; 8.7 | 2.0; 2.3; 2.3 | 0.21 |
| Input of a command, 300 MB | 2,472; 824; 913 | 481; 500; 493 | 205 |
| Sync, 4 KB | 2.3; 2.9; 3.1 | 2.6; 2.6; 2.7 | 0.3 to 0.4 |
| Sync, 300 KB | 10.2; 4.8; 4.5 | 5.0; 4.6; 5.3 | 0.6 to 0.7 |
| Sync, 300 MB | 777; 622; 608 | 494; 512; 532 | 205 |

**`read_artifact` no longer syncs inline.** Content above 64 KiB is not in the event log, so replay must
be able to read it again. After a fetch from a live producer in another failure domain, two domains have
it without `fsync`, which is what the event log itself offers. `Retain` then only raises the pin, and
repair makes the replicas. In every other case it syncs. A bare fetch of 300 KB takes 1.8 ms, so this is
nearly all of that row's gain.

**A fetch writes to its reader too**, so an input is hashed once instead of twice. It was not timed
alone; the two other changes to that path explain at most 80 of the 420 ms by which the median fell.

Three changes were each removed from the final code in turn (`BenchmarkSync` and `BenchmarkCopyToFile`, 300 MB):

| Variant | Sync | Input of a command | Verdict |
|---|---|---|---|
| All changes | 472; 436; 489 | 428; 502; 443 | |
| Without writeback during the transfer | 723; 516; 496 | not affected: 564; 451; 453 | Kept: faster in all three pairs, 9% in the median |
| With gRPC's pool, which clears 1 MiB for each chunk | 449; 447; 446 | 437; 497; 522 | No clear gain in time. Kept, since clearing had 7% of a profile's samples. |
| Without hashing and writing each chunk concurrently | 659; 505; 418 | 584; 446; 439 | Removed; it is commit 671ef1c. A local copy of 100 MB did not gain either: 141; 122; 112 with it, 122; 131; 146 without. |

The guess that hashing and writing bound a large transfer was wrong. The likely bound is TLS, which makes
a system call for each record of 16 KiB on both sides; bare TLS took 327 to 377 ms on the busy machine.
Writing several records in one call is the next thing to try.

**Small fetches stay far from the limit.** In one process, 4 KB take 0.38 to 0.43 ms against 0.024 to 0.036 ms
for a bare TLS round trip, and 300 KB take 1.8 to 2.0 ms against 0.33 to 0.45 ms. In a profile of 4 KB, creating
the temporary file takes about half of the reader's CPU time: this ext4 searches past recently deleted inodes
(`recently_deleted`). Chunks of 64 KiB, to overlap transfer and hashing, were slower for 300 KB on the busy
machine: 3.6; 4.8; 4.7 against 3.2; 3.9; 4.3.

**The upload of 30,000 files did not improve measurably.** Its profile is file system calls for 90,000
replicas on one disk: `fsync` 15%, `open` 12%, `rename` 11%. One descriptor for a burst of pins saves two calls
for each pin, but the busy machine hid any gain: unchanged, 15.3; 3.7; 5.8 s with it and 7.4; 4.2; 14.0 s without.
Small synced artifacts would need pack files, with one write and one `fsync` for a batch.

## Third version: the connections of a large pool

On 600 one-core machines, one node had 4,000 TCP connections (overload.md). Replicas were chosen by digest, so each
sync dialled new peers, and then every holder asked all three replicas for confirmation.

The measurement: 60 nodes on eight cores in a network namespace, `bench pool --builds 3 --threads 400 --rate 300 --compilers 2
--storms 8 --storm-threads 20 --steps 1 --warmup-ms 25000`, with compiles 25 times shorter, for more syncs from its six compiler threads. A temporary
patch counted gRPC calls and dials to nodes; `ss` counted their segments, pings and acknowledgements included. CPU is the samples in the store,
gRPC or a handshake during 20 s. Totals for the pool, alternately before (14f93df) and after (09eafde):

| | Before | After |
|---|---|---|
| Syncs | 469; 371; 426 | 384; 455; 462 |
| `Persist` calls | 4,595; 3,553; 4,219 | 995; 1,097; 1,090 |
| Handshakes, which equal the open connections | 1,325; 1,219; 1,256 | 172; 171; 173 |
| Segments | 36,014; 30,945; 33,873 | 6,094; 6,544; 6,442 |
| CPU, ms | 5,228; 5,551; 5,834 | 1,872; 2,506; 2,663 |

Before, there were also 160 to 190 `Read` calls. The patch does not see the streams that carry reads now; with placement alone changed
(0a18221, one run) there were 4 reads, 1,013 `Persist` calls for 413 syncs, 162 handshakes, 6,020 segments and 2,804 ms. So that commit is nearly the whole gain.
The totals include uploads and logs. Only six threads produce here; each further producer adds two connections, where the old code
added about three for each sync. It was not run on 600 machines.
What remains is mostly local: creating and hashing files, and `fsync`.

| Option | Verdict, by reasoning |
|---|---|
| Fixed partners for each node, such as its successors on a ring | Rejected. After a death, three nodes would copy all that it held: minutes for a day's output, against a target of 30 s. |
| Fixed partners for small artifacts, the digest for large ones | Rejected. Either most syncs of 290 KB archives still dial, or a third of all bytes depend on three nodes. |
| A group that the producer changes every 256 MiB, named in the handle | Chosen. It costs 9 bytes in a handle and 8 in a pin. A download by digest alone must search, and content that several nodes produce is replicated in each one's group. |
| Small calls over the mesh | Not built. Two calls for each sync on warm connections leave little to gain, and they would queue with messages. |
| A shorter idle timeout | Not needed with two peers. It would make their connections cold. |

**Repair.** A member of the placement names it in its requests, and the receivers stay silent until the placement changes, which any
death or restart of that member does. Two first drafts were wrong on paper. Two holders that delegate to each other at once both stop,
so a node that has ever asked ignores delegations. And with one group for each build's pin, two holders outside each other's
placements could be content with two copies, so a pin is identified by build and group. The third request of a sync is no longer cancelled, which repair used to repeat.

**Relays** were random nodes, so a slow pool dialled more. Four in five now come from the caller's first four groups. An idle repair round
built a map of all nodes, 0.1 ms with 60 of them, twice a second; it no longer does. Neither was timed alone.

## Third version: transfers

Eight cores of the same machine, while other work kept its load average between 50 and 600. All times are higher than in the second version.
`bench artifacts --nodes 8 --readers 8`, in milliseconds, alternately:

| | Before (14f93df) | After (09eafde) | Share of the benchmark's limit |
|---|---|---|---|
| Fetch, 4 KB | 1.75; 1.63; 2.00 | 0.71; 0.86; 0.64 | under 1% |
| Fetch, 300 KB | 4.9; 5.8; 5.0 | 2.3; 2.9; 2.2 | 9 to 13% |
| Fetch, 300 MB | 691; 680; 666 | 476; 492; 549 | 49 to 57% |
| Sync, 4 KB | 4.1; 4.2; 5.4 | 2.9; 3.7; 3.2 | 14 to 21% |
| Sync, 300 KB | 7.1; 7.8; 9.5 | 5.6; 6.4; 6.1 | 14 to 23% |
| Sync, 300 MB | 606; 552; 561 | 515; 502; 612 | 44 to 66% |
| 6.4 MB to 7 nodes | 72; 79; 91 | 91; 86; 92 | 6% |
| 6.4 MB to 299 nodes (`--nodes 300`) | 5,956; 5,782; 7,111; 5,517; 4,798; 5,977 | 6,185; 3,530; none; 3,755; 5,031; 2,834 | under 1% |

The load also slows the benchmark's measurement of its limit. Against the idle machine's 205 ms, 300 MB reach only about 41%.
The run without a figure timed out before the transfer: about 30 nodes stayed in `rename` for over a minute, at a load average of 4,900.
The likely cause is the file system's lock for renames across directories, behind starved processes; that was not confirmed.

Each change by itself, with the package's benchmarks in one process:

| Change | Without | With | Verdict |
|---|---|---|---|
| Reads on pooled TLS streams instead of gRPC: fetch of 4 KB | 1.02; 0.83; 1.20 | 0.21; 0.21; 0.24 | Kept. Goroutine switches were the fixed cost. |
| The same, 300 KB | 3.3; 3.3; 2.8 | 1.5; 1.7; 1.4 | |
| `TCP_CORK` around a chunk: fetch of 300 KB | 1.5; 1.7; 1.4 | 1.3; 1.4; 1.3 | Kept. 8 packets instead of 22, at an MTU of 60,000. No gain in time for 300 MB. |
| Hash and writes beside the transfer, after the first MiB: input of 300 MB | 817; 912; 2,234 | 489; 483; 482 | Kept. It costs about 30% more CPU, and is off on one core. Without it, streams are slower than gRPC (631; 584; 631), which has a reader goroutine. |
| The same from the first byte: fetch of 300 KB | 2.0; 2.3; 1.7 | 2.1; 3.5; 2.7 | Removed |
| Streams, and a root that names each reader's parent: 300 readers | 1,804; 1,859; 1,778 | 1,248; 1,143; 1,272 | Kept. They were not timed apart. A reader makes two connections instead of up to five. |
| Inodes apart from those of commands (`bench`): sync of 4 KB | 4.6; 4.6; 3.5; 5.1; 4.6; 3.3 | 3.8; 3.8; 3.0; 3.3; 2.9; 3.5 | Kept. The search past recently deleted inodes had 59% of a small read's CPU time. No gain for 300 KB. |
| gRPC with corking, a larger write buffer and our buffer pool (1e2d1ba): input of 300 MB | 615; 611; 613 | 578; 616; 569 | Removed with gRPC reads |
| That, and hashing in the background (724c64c) | | 577; 632; 513 | gRPC's writer goroutine was the bound |
| A chunk's TLS records in one system call: input of 300 MB | 489; 483; 482 | 478; 529; 523 | No gain beyond corking, so the second version's guess was wrong |
| Chunks of 1 MiB | 489; 483; 482 | 454; 505; 471 | Within the noise |
| No eager third copy: sync of 4 KB | 4.7; 3.9; 5.3 | 5.1; 4.3; 5.8 | No gain |

**The limits.** The benchmark is unchanged, but its limit is not reachable in three cases:

| Case | Benchmark's limit | What no implementation avoids | Share of that |
|---|---|---|---|
| Fetch of 4 KB / 300 KB | 0.003 / 0.22 ms, hashing | A TLS round trip with the content: 0.03 / 0.63 ms | 4% / 27%; in one process 16% / 49% |
| Sync of 4 KB / 300 KB | 0.6 / 1.1 ms, one append with `fsync` | With a file for each artifact, two new files with `fsync` on the one disk: 1.8 to 4.9 / 2.7 to 5.6 ms | About half or more |
| 300 readers on one host | 4.4 ms, one hash | 299 hashes on eight cores: 165 ms | 3 to 6%; in one process 13% |

One bare TLS stream took 320 to 550 ms for 300 MB, mostly about 390, so a large transfer is at about 80% of that. Only several streams would
be faster, and only with idle cores and more than 6 Gbit/s.

**A log for small synced artifacts** was not built. On this ext4 without a journal, an append of 4 KB with `fsync` took 0.6 ms and a new file with
`fsync` 3.1 ms, so it is the way to the benchmark's limit. It would write content twice, and needs a test with real power loss.

## Fourth round: a regression against the release

On an idle 32-core host, an input of 300 MB had come to take 837 to 906 ms, against 412 to 450 at 575ed13, and its sync 527 to 668 against 383 to 436. Each change below was
timed by itself with `bench artifacts --nodes 8 --count 1 --readers 2`, alternately, on six cores of a host with a load average of 90 to 280. Milliseconds for the input of 300 MB; 575ed13 took 399; 412; 508 in the same series.

| Cause | Change | Without | With |
|---|---|---|---|
| Bulk work waited for each 1 ms probe of the turnstile, also on an idle machine. | The probe runs beside the work (0930fb0). The sync fell too, from 1,114; 1,581; 1,536 to 487; 380; 599. | 1,231; 1,257; 1,351 | 698; 778; 684 |
| The hash and the writes of a large transfer waited for each other. | The hash and each file have their own queue (af84fb7). The sync did not gain, and may have lost: 363; 413; 683 before, 609; 858; 511 after. | 665; 817; 728 | 536; 604; 600 |
| Inputs are fetched before their command has a slot, so the command's copy needed a second read and hash. | The prefetch writes that copy too, and keeps it for 2 s (3d715cb). | 554; 564; 608 | 593; 328; 370 |
| ext4 reserves blocks at every write. | `fallocate` before the first write (e9494a1). It shows no gain in elapsed time here. | 515; 361; 346 | 593; 328; 370 |

On the idle host the input now takes 417 to 432 ms against the release's 385 to 427, and the sync 407 to 425 against 381 to 391.

A sync for a new build, as after a hit in the action cache, sent small content to nodes that had it. Without the content (2f8ade4), 300 KB take 1.7; 1.6; 1.8 ms instead of 2.7; 3.0; 2.9 (`BenchmarkSyncForNewBuild`).

**300 readers are still slower than at 575ed13**, and three guesses at the cause were wrong. Milliseconds for 6.4 MB to 300 readers on 7 nodes, on the same six cores:

| Variant | Times |
|---|---|
| 575ed13 | 806; 800; 786; 921; 778 |
| The present code | 1,250; 1,034; 2,136; 1,865; 1,352 |
| Without the turnstile | 1,232; 1,544; 1,492; 2,888; 1,812 |
| Hash and writes on the caller's processor | 1,471; 1,084; 1,272; 1,165; 1,823 |
| That only while the turnstile's probe is late; not kept | 1,212; 1,066; 1,360; 1,374; 2,437 |

Each reader of the benchmark is a command. The same commands without an input show most of the difference, so it lies in the start of a command, which is now [isolated](command-isolation.md):

| `run_command(["true"])`, ms | 575ed13 | The present code |
|---|---|---|
| 300 on 7 nodes, after a first round | 238 to 300 | 393 to 610 |
| The same with the input | 663 to 1,037 | 972 to 1,156, and twice over 2,000 |
| The first one on each of 100 nodes | 410 to 529 | 992 to 1,386 |
| A later one on each of them | 125 to 202 | 165 to 322 |
| A later one with the input | 654 to 838 | 752 to 929 |

## The store as it works today

An artifact above 64 KiB is synced when a thread reads it, because a replay of that thread needs it. Repair restores the spread over zones when another zone returns.

| Event | Result |
|---|---|
| A replica is slow during a sync | A third node is asked within 2 s. A silent node is replaced after 1 s, and a slow one after 5 s. |
| A source goes silent during a fetch | After 1 s the fetch continues from another copy. |
| The link between two nodes breaks | Within a few seconds, calls and content go through a tunnel. |
| A node reaches no other node, or cannot be dialled | Its artifacts travel through tunnels. Within about 7 s it reports an impairment, and its threads move. |
| A node that is alive answers on no path | After 5 s the operation logs which nodes it waits for. It fails after 2 minutes on a node, or after 20 s on a controller, whose client then tries again. |
| Fewer than two nodes are alive | Syncs and searches wait. |
| No node has a copy | The artifact is reported lost once every node that is not dead has answered. Dead nodes are asked too, also through tunnels. If two of them could hold it, as while a partition heals, the search goes on until 10 s after the last answer. |
| A node is dead, or returns with an empty or old disk | The other holders restore three copies of each synced artifact, for ended builds too. |
| A node is draining | Its replicas, and the flushed artifacts that it produced, are copied to other nodes. |
| A copy is corrupt, truncated or missing, or its `fsync` fails | The copy is deleted; a synced one is then restored. Damage that nobody reads is found by checks of size and modification time, and by hashing in rotation at 1 MiB/s. |
| A disk is full | The node reports an impairment and reclaims space. A failed write leaves no partial file. A sync fails only if no second failure domain has room. |

### Load on a holder

When many nodes read one artifact of 32 KiB or more, they form a tree. The holder serves three of them, and redirects the others to earlier readers,
which forward the content as it arrives. In a pool of 32 nodes or more, readers ask for the redirect through the routers, so the holder needs no connection to most of them.

Content is compressed by its sender, with S2 between nodes and with Zstandard for uploads and for the outputs of a Ninja build. Readers, routers and controllers forward those bytes.

Serving artifacts must not delay heartbeats or stops. A node sends at most eight large artifacts at once, and pauses its transfers and TLS handshakes while its CPUs are saturated.

### Placement

No catalogue records where artifacts are. A handle names the node that produced the artifact, and a **replica group**. The three replicas are the producer and the two nodes that rendezvous hashing
of the group ranks first, in as many failure domains as possible. A producer begins a new group after every 256 MiB or 4,096 new files, so it syncs with two peers at a time,
while its older artifacts are spread over the pool for parallel repair. The digest selects the group of a workspace file, a log or a trace.

A reader asks the producer, then the group, then all nodes. `allstop artifact get` has only a digest, so it may have to ask all nodes.

### Connections

A member keeps one gRPC connection to each node that it calls, and a few TLS streams for reads. They close after one or two idle minutes.

When the direct path to a node fails, they run through a **tunnel**: the caller dials a controller, the
controller has the node dial back, and it copies the bytes between the two. TLS runs from end to end inside. The caller tries the direct path
again every 5 s. A call that is merely slow opens no tunnel, as long as the node answers pings.

A caller gives a node up only if that has been declared dead and no controller can open a tunnel to it. A controller that is cut off from the nodes therefore reports no loss.

## Details beyond the manual

**Sources that do not answer.**

- A node that is alive answers on no path: The operation logs which nodes it waits for, and fails after 2 minutes.
- Only the pool's one isolated node has a copy, and sends nothing for 30 s: The artifact counts as lost, as if that node had died.
- Only a node with an impaired disk has a copy, and sends nothing for 30 s: The same. Until it sends content again, further reads wait only about 4 s.

**Early deletion.**

| Copy | Deleted earlier |
|---|---|
| Synced | Never. Lower `--retention` if these fill the disks. |
| Not synced, and used only by builds that have ended | Oldest first, when such copies take more than a quarter of the space that nothing else needs. All of them when the disk is short. |
| Fetched by a running build from a node that is still alive | When the disk is short |

**Behaviour under failure.**

| Event | Result |
|---|---|
| A source is slow or silent | The fetch continues from another copy, and a sync asks another node. |
| A node that is alive does not answer | The operation fails after 2 minutes. If that node is isolated or has an impaired disk, its copy counts as lost after 30 s. |
| No node has a copy | The artifact is reported lost once every node that is not dead has answered. |
| A node is dead or draining, returns with an empty or old disk, or has other labels | The nodes restore and spread three copies of each synced artifact, for ended builds too. |
| A copy is corrupt, missing or unreadable | It is no longer used, and a synced one is restored. Nodes also check the copies that nobody reads. |
| A disk is full | The node reclaims space, and passes on its backups. A sync fails if the nodes in service have no room for its copies. A command waits two minutes for room for its backup, and then fails. |
