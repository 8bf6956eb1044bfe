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
- **Repair is stateless.** Each holder sends `Persist` to the three rendezvous nodes whenever their
  incarnations differ from those it last confirmed. That costs up to nine small background calls for an
  artifact, and needs no leader among holders, whose death would be one more case.
- **The producer's copy counts towards a sync**, so one transfer is on the critical path. It costs a fourth copy.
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

## Second round, on an otherwise idle machine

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
