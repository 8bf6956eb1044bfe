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
