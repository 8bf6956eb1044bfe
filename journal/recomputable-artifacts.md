# Artifacts that can be recomputed

## Problem

On 600 machines at 0962a31, a C++ project's 1.7 GB of outputs took 47 s to download after the build: uncompressed, through one controller, and each synced to
three disks first. Every node read each source from a holder that its digest chose, so nearly all pairs of nodes connected, and on those machines a first packet can take seconds.
Twenty rebuilds of one 20 MB output filled 400 MiB disks, and a sparse output was allocated in full.

With the client as the planner, handles also reach nodes inside data that the client wrote, so they prove nothing.

## Roofline

One core of this host hashes 1,560 MB/s. On C++ objects with debug information it compresses 130 to 230 MB/s with Zstandard (6.3 times, in chunks of 256 KiB; `zstd -1` on whole files gives 6.7) and
580 to 800 MB/s with S2 (3.6 times). It decompresses about 900 and 1,300 to 1,800 MB/s. These are CPU times at a load average of 22.

| Machine | Work for 4,000 outputs of 1.7 GB | Limit |
|---|---|---|
| Client's link, 55 MB/s from a peer | Uncompressed from one controller; from three; sevenfold from one; from three | 31; 10; 4.4; 1.5 s |
| Client's 8 cores | Decompress 1.9 s, hash 1.1 s, write 0.6 s of CPU time | 0.45 s |
| One of three gateways | 81 MB in and out, 1,330 calls, 200 handshakes, no read of Raft. With about 6 packets for a call, and 4,000 for content at an MTU of 60,000, that is 12,000 packets. | 0.6 s of its 20,000 packets a second, spread over the build |
| A node | An output of 425 KB: 2.5 ms for the client, 0.6 ms for its linker, 0.3 ms for each of three hashes | 4 ms of the 15 ms for an edge |

The client's link is the bound, and with both changes it is far below the build's critical path of 16 s. Only the last outputs then matter. One very large output is
bound by its holder: about 170 MB/s for each of up to four cores.

## Design

- **A pin is a permission.** A node asks the holder whether the build pins an artifact, and then records its own pin, with or without a copy. A second check is local.
- **One unary call**, `ReadRanges`, serves downloads, fetches and checks. It names its holder, so a gateway or router only forwards it. It is idempotent, and bounded to 4 MiB, so retries,
  priorities and the use of several controllers for one file need no state. A stream for many artifacts was designed first, and dropped before it was written: it needed indexes, offsets to resume at, and flow control.
- **Loss depends on one node**, not on a search of 600. A gateway reports it only with a quorum, and after the [peer layer](peer-layer.md) has tried every tunnel.
- **Uploads go to four nodes for each user**, so reuse needs no search either. They travel down one fixed tree for each user.

## Each change's own gain

All nodes, gateways and the client ran in one process with `GOMAXPROCS=8` and a tmpfs, on a host with a load average of 20 to 110. The variants ran alternately, three times, and were patches of eb33217.
Times that the link does not bound are noise, so rely on bytes, pairs and CPU time. Nothing here ran on real machines.

```sh
go test ./internal/store/artifact -run none -benchtime 1x -bench 'DownloadOutputs|ReadInputs|LinkOf' -corpus 'DIRECTORY/*'
```

**Downloads:** 4,000 outputs of 1,956 MB, cut from C++ objects, on 60 nodes, with each gateway limited to 55 MB/s.

| Variant | Seconds | Link's limit | CPU seconds of all |
|---|---|---|---|
| As at 0962a31: one call for each, one gateway, uncompressed | 35.7; 44.0; 35.7 | 35.6 | 46; 31; 42 |
| Only three gateways and ranges | 12.8; 12.9; 12.7 | 11.9 | 31; 32; 25 |
| Only Zstandard and ranges | 7.0; 5.9; 8.3 | 5.6 | 30; 32; 31 |
| Both (chosen) | 4.9; 5.4; 6.5 | 1.9 | 30; 29; 29 |
| Both, with S2 | 4.3; 3.6; 5.4 | 3.3 | 21; 22; 21 |
| 4,000 outputs of 3 KB, without batches | | | 2.8; 2.5; 3.0 |
| The same, with batches | | | 1.2; 1.3; 1.2 |

The chosen variant misses its link's limit, and loses to S2, because the 60 nodes compress on the same 8 cores: 29 CPU seconds take 3.7 s there. In a pool they have 600 cores, and the link remains.
That is reasoning, not a measurement.

**Reads by nodes:** the 219 headers of one C++ file (3 MB), the 35 MB of `cc1plus`, and 20 links of 100 objects each.

| Load | Variant | Pairs of nodes | Readers of the busiest node | Its MB | CPU seconds of all |
|---|---|---|---|---|---|
| Headers, 60 nodes | As at 0962a31, but without referrals through routers | Out of descriptors; 3,467; 3,338 | 59 | 7.2 | 37; 19 |
| | Batches and the tree | 84 | 8 | 7.8 | 2.8; 3.1; 3.0 |
| Headers, 600 nodes | Batches from the four holders | 2,396 | 599 | 169 | 51; 48; 51 |
| | The tree, with each node compressing | 624 | 8 | 7.8 | 35; 37; 36 |
| | The tree, forwarding chunks (chosen) | 624 | 8 | 7.8 | 32; 32; 31 |
| Compiler, 60 nodes | Uncompressed | 165 | | 107 | 14; 13; 14 |
| | S2 for each reader | 163 | | 59 | 21; 20; 20 |
| | S2, forwarding chunks (chosen) | 164 | | 59 | 16; 15; 20 |
| Links | Direct | 2,000 | 20 | | 21; 20; 19 |
| | Through 8 routers (chosen if there are any) | 17 | 1 | | 15; 12; 13 |

A node thus spends 53 ms on all headers, mostly in creating their files. Pairs with a router are not counted, since they exchange heartbeats anyway. The compiler keeps the earlier tree of fan-out three,
which forwards during the transfer: with whole files and fan-out eight, each of three levels would take a second.

**What it costs elsewhere.** Fetches of incompressible content, on a quiet machine, alternately at 0962a31 and eb33217, in ms:

| | 4 KB | 300 KB | 300 MB |
|---|---|---|---|
| Before | 0.24; 0.25; 0.21 | 0.90; 1.03; 0.86 | 351; 371; 313 |
| After | 0.28; 0.24; 0.26 | 1.04; 0.87; 1.08 | 398; 347; 321 |

Compressible content on a link faster than about 600 MB/s is now bound by S2.

## What failed, and what was rejected

| Option | Verdict |
|---|---|
| Zstandard everywhere | Built first (cd654d3). I had guessed 300 MB/s. At 130 to 230 it is no faster than the 150 MB/s between two nodes. |
| Storing the compressed form | Rejected: a new format, and every input of a command would be decompressed. A cache of 32 MiB gives "once" for popular artifacts. An output is still compressed once for the client and once for its linker. |
| Clients connect to nodes or dedicated routers | Rejected: those have no state from which to authorize a user, and three controllers are not the bound. |
| A tunnel whenever a first contact is slow | Rejected by arithmetic: three handshakes for each of 4,000 pairs are some 50,000 packets at each controller. |
| `fallocate` before a large write | Removed, because it allocates the holes. Writing 315 MB takes 110 ms of CPU time instead of 72 to 87; allocating each chunk took 98. |

## Disk use

Unsynced copies of ended builds may take a quarter of the space that nothing else needs, and the oldest go first. Waiting for the disk to be short, as before, would have the node
report an impairment and move its threads for the sake of a cache. With 60 rebuilds of a 20 MB output on one 400 MiB disk, use levels off at 117 to 155 MiB, the action cache included
(`TestDiskUseLevelsOffWhileOneOutputIsRebuilt`). `TestFullNodeReclaimsUnsyncedOutputsOfEndedBuilds` now uses 1.5 MB instead of 3, since the larger output is evicted before the test can fill the disk.

`TestBuildsSucceedBesideNodeWithFullDisk` had been changed to refill the disk until the listings and the metric agreed. It fills it once again, and then requires all three. The race had been its removal of the ballast, which is not needed. It passed 12 of 12 runs.

## The paths of the transfers

| Transfer | Path |
|---|---|
| Upload | To four nodes that the user's name selects, where later builds reuse the files |
| An uploaded file of up to 4 MiB, to a node | Down a fixed tree of all nodes, in batches. Each node keeps a copy, and serves eight others. |
| An output of up to 4 MiB, to a node | Through a dedicated router, if the pool has one |
| A larger file, to a node | From its holder or an earlier reader |
| Download | Through all controllers, by priority, in ranges of 4 MiB |

## Details beyond the manual

**A producer with a bad disk.** If the producer's node has a full or broken disk, another node with its labels does this. If there is none, the reader fails with the disk's error, also with `check = False`.
